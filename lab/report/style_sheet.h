#pragma once

#include <string_view>

namespace mpdgram::report {

inline constexpr std::string_view kStyleSheet = R"css(
:root { color-scheme: light dark; --page: #f4f5f7; --card: #fff; --text: #1b2330; --muted: #626d7d;
  --rule: #e2e5ea; --good: #13795b; --bad: #c2352b; }
@media (prefers-color-scheme: dark) {
  :root { --page: #12161c; --card: #1b212a; --text: #e6e9ee; --muted: #9aa5b4; --rule: #2e3642;
    --good: #4cc79f; --bad: #f2776b; }
}
.color-0 { --color: #2b7bd6; } .color-1 { --color: #e8890c; } .color-2 { --color: #14a07f; }
.color-3 { --color: #a65fd0; } .color-4 { --color: #d65a93; } .color-5 { --color: #7d8899; }
* { box-sizing: border-box; margin: 0; }
body { background: var(--page); color: var(--text); font: 14px/1.4 system-ui, sans-serif;
  font-variant-numeric: tabular-nums; }
main { display: grid; grid-template-columns: repeat(2, minmax(0, 1fr)); gap: 12px 16px;
  max-width: 1440px; margin: auto; padding: 20px; }
main.comparison { min-width: 1040px; }
main.single > header { grid-column: 1 / -1; }
@media (max-width: 1040px) { main.single { grid-template-columns: minmax(0, 1fr); } }
h2 { font-size: 22px; } h3 { font-size: 14px; }
h2, li, td.name { overflow-wrap: anywhere; }
small, th, dt, header p { color: var(--muted); font-size: 12px; font-weight: 400; }
header p { white-space: pre-line; }
header p.bad { font-size: 14px; font-weight: 600; }
.good { color: var(--good); } .bad, header p.bad { color: var(--bad); }
.card { background: var(--card); border: 1px solid var(--rule); border-radius: 8px;
  padding: 10px 14px; overflow: auto; max-height: 480px; }
dl { display: flex; flex-wrap: wrap; gap: 8px 16px; justify-content: space-between; margin-top: 10px; }
dd { font-size: 19px; font-weight: 600; }
figcaption, ul { display: flex; flex-wrap: wrap; gap: 0 12px; justify-content: space-between; }
ul { padding: 0; font-size: 12px; list-style: none; }
li::before { content: ""; display: inline-block; width: 12px; height: 3px; margin: 0 5px 3px 0;
  background: var(--color); }
svg { display: block; margin-top: 4px; }
text { fill: var(--muted); font-size: 11px; text-anchor: middle; }
text.y { text-anchor: end; dominant-baseline: central; }
.grid { stroke: var(--rule); }
.intervals { fill: var(--bad); opacity: 0.08; }
.markers path { stroke: var(--bad); stroke-dasharray: 3 3; opacity: 0.6; }
.markers text { fill: var(--bad); font-weight: 600; }
polyline { fill: none; stroke: var(--color); stroke-width: 1.6; stroke-linejoin: round; }
table { width: 100%; border-collapse: collapse; font-size: 13px; }
th, td { padding: 4px 0 4px 12px; text-align: right; white-space: nowrap; }
td { border-top: 1px solid var(--rule); }
th:first-child, td.name { padding-left: 0; text-align: left; white-space: normal; min-width: 90px; }
)css";

}  // namespace mpdgram::report
