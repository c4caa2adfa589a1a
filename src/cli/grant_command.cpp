#include <memory>

#include <absl/time/time.h>
#include <fmt/format.h>

#include "api/authority_keys.h"
#include "base/error.h"
#include "base/quote.h"
#include "cli/commands.h"
#include "grant/token.h"

namespace mpdgram::cli {
namespace {

struct GrantOptions {
  std::string issuer_key_path;
  std::string name;
  std::string public_key;
  std::vector<std::string> robot_patterns;
  std::string role;
  std::string validity = "15m";
  std::string audience{grant::kDefaultAudience};
};

Result<std::chrono::seconds> parse_validity(const std::string& text) {
  absl::Duration validity;
  if (!absl::ParseDuration(text, &validity) || validity < absl::Seconds(1) ||
      validity > absl::Hours(8760)) {
    return make_error("--valid-for: {} must be from 1s to 8760h, such as 90s, 15m or 8h30m",
                      quote_text(text));
  }
  return absl::ToChronoSeconds(validity);
}

int run_grant(const GrantOptions& options) {
  const auto issuer_key = api::load_issuer_key(options.issuer_key_path);
  const auto holder_key = parse_public_key(options.public_key);
  const auto role = grant::parse_role(options.role);
  const auto validity = parse_validity(options.validity);
  const auto token = check_all(issuer_key, holder_key, role, validity).and_then([&] {
    const auto now = std::chrono::system_clock::now();
    return grant::sign_token(
        {.name = options.name,
         .role = *role,
         .robot_patterns = options.robot_patterns,
         .holder_key = *holder_key,
         .audiences = {options.audience},
         .start_time = std::chrono::floor<std::chrono::seconds>(now),
         .expiry_time = std::chrono::ceil<std::chrono::seconds>(now) + *validity},
        *issuer_key);
  });
  if (!token) {
    return report_error(token.error());
  }
  fmt::print("{}\n", *token);
  return kExitSuccess;
}

}  // namespace

void add_grant_command(CLI::App& app, int& exit_status) {
  const auto options = std::make_shared<GrantOptions>();
  CLI::App& command = *app.add_subcommand(
      "grant", "Print a JSON Web Token that lets one key observe or drive some robots for a time");
  command
      .add_option("--issuer-key", options->issuer_key_path,
                  "The key from `mpdgram keygen --issuer`")
      ->type_name("FILE")
      ->required();
  command.add_option("--name", options->name, "The person's name, for robots and logs")
      ->type_name("NAME")
      ->required();
  command
      .add_option("--public-key", options->public_key,
                  "The key of the operator, or the one that the console's page shows")
      ->type_name("PUBLIC_KEY")
      ->required();
  command
      .add_option("--robots", options->robot_patterns,
                  "Names of robots, separated by commas; * stands for any text")
      ->type_name("PATTERN")
      ->delimiter(',')
      ->required();
  command.add_option("--role", options->role, "observer, driver or supervisor")
      ->type_name("ROLE")
      ->required();
  command.add_option("--valid-for", options->validity, "Such as 90s or 8h (default: 15m)")
      ->type_name("DURATION");
  command
      .add_option("--audience", options->audience,
                  "The gateways' --audience, or else their --fleet (default: mpdgram)")
      ->type_name("NAME");
  command.footer(R"text(Example:
  echo "dispatch $(mpdgram keygen --issuer issuer.pem)" >> issuers.txt
  mpdgram grant --issuer-key issuer.pem --name alice --public-key "$(mpdgram keygen alice.key)" \
      --robots 'sf-*' --role driver > alice.jwt)text");
  command.callback([options, &exit_status] { exit_status = run_grant(*options); });
}

}  // namespace mpdgram::cli
