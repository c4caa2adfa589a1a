#include "lab/runner/host_list.h"

#include <algorithm>
#include <array>
#include <sstream>

#include "base/error.h"
#include "base/quote.h"
#include "runtime/io/text_file.h"

namespace mpdgram::runner {
namespace {

constexpr std::size_t kMaxFileSize = std::size_t{1} << 20U;

struct HostRole {
  std::string_view name;
  bool Host::*flag;
};

constexpr std::array kHostRoles{HostRole{"emulator", &Host::runs_emulator},
                                HostRole{"gateway", &Host::runs_gateways},
                                HostRole{"robot", &Host::runs_robots}};

Result<Host> parse_host(std::string line) {
  std::ranges::replace(line, ',', ' ');
  std::istringstream words{line};
  Host host;
  std::string word;
  if (!(words >> host.name >> word)) {
    return make_error("expected HOST ROLE[,ROLE...]");
  }
  do {
    const auto* role = std::ranges::find(kHostRoles, word, &HostRole::name);
    if (role == kHostRoles.end()) {
      return make_error("unknown role {}; expected emulator, gateway or robot", quote_text(word));
    }
    host.*role->flag = true;
  } while (words >> word);
  return host;
}

}  // namespace

Result<std::vector<Host>> load_host_list(const std::filesystem::path& path) {
  const auto text = read_text_file(path, kMaxFileSize);
  if (!text) {
    return tl::unexpected{text.error()};
  }
  std::vector<Host> hosts;
  for (const TextLine& line : split_content_lines(*text)) {
    Result<Host> host = parse_host(std::string{line.text});
    if (hosts.size() == kMaxHostCount) {
      host = make_error("a run has at most {} hosts", kMaxHostCount);
    } else if (host && std::ranges::count(hosts, host->name, &Host::name) > 0) {
      host =
          make_error("host {} is listed twice; put its roles on one line", quote_text(host->name));
    }
    if (!host) {
      return make_error("{}:{}: {}", path.string(), line.number, host.error().message);
    }
    hosts.push_back(*host);
  }
  for (const HostRole& role : kHostRoles) {
    if (role.flag != &Host::runs_emulator && std::ranges::none_of(hosts, role.flag)) {
      return make_error("{}: no host has the role {}", path.string(), role.name);
    }
  }
  return hosts;
}

}  // namespace mpdgram::runner
