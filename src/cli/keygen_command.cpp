#include <memory>

#include <fmt/format.h>

#include "cli/commands.h"
#include "mpdgram/keys.h"

namespace mpdgram::cli {
namespace {

struct KeygenOptions {
  std::string path;
  bool reads_existing_key = false;
};

Result<PrivateKey> create_key_file(const std::filesystem::path& path) {
  const PrivateKey key = generate_private_key();
  return save_private_key(path, key).map([&] { return key; });
}

int run_keygen(const KeygenOptions& options) {
  const auto key =
      options.reads_existing_key ? load_private_key(options.path) : create_key_file(options.path);
  if (!key) {
    return report_error(key.error());
  }
  fmt::print("{}\n", to_string(derive_public_key(*key)));
  return kExitSuccess;
}

}  // namespace

void add_keygen_command(CLI::App& app, int& exit_status) {
  const auto options = std::make_shared<KeygenOptions>();
  CLI::App& command =
      *app.add_subcommand("keygen", "Create a private key file, and print its public key");
  command.add_option("FILE", options->path, "The key file; never overwritten")->required();
  command.add_flag("--public", options->reads_existing_key,
                   "Print the public key of the existing FILE instead");
  command.footer(R"text(Examples:
  echo "robot-17 $(mpdgram keygen robot-17.key)" >> robots.txt
  mpdgram keygen --public gateway.key)text");
  command.callback([options, &exit_status] { exit_status = run_keygen(*options); });
}

}  // namespace mpdgram::cli
