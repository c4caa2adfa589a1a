#include <memory>

#include <fmt/format.h>

#include "api/authority_keys.h"
#include "cli/commands.h"
#include "mpdgram/keys.h"

namespace mpdgram::cli {
namespace {

struct KeygenOptions {
  std::string path;
  bool reads_existing_key = false;
  bool is_authority = false;
  bool is_issuer = false;
};

Result<PublicKey> create_key_file(const KeygenOptions& options) {
  const PrivateKey key = generate_private_key();
  if (options.is_authority || options.is_issuer) {
    const auto save_key = options.is_issuer ? api::save_issuer_key : api::save_authority_key;
    return save_key(options.path, {key}).map([&] { return crypto::derive_verifying_key({key}); });
  }
  return save_private_key(options.path, key).map([&] { return derive_public_key(key); });
}

Result<PublicKey> read_public_key(const KeygenOptions& options) {
  if (const auto key = api::load_authority_key(options.path); key || options.is_authority) {
    return key.map(crypto::derive_verifying_key);
  }
  if (const auto key = api::load_issuer_key(options.path); key || options.is_issuer) {
    return key.map(crypto::derive_verifying_key);
  }
  return load_private_key(options.path).map(derive_public_key);
}

int run_keygen(const KeygenOptions& options) {
  const auto key = options.reads_existing_key ? read_public_key(options) : create_key_file(options);
  if (!key) {
    return report_error(key.error());
  }
  fmt::print("{}\n", to_string(*key));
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
  command.add_flag("--authority", options->is_authority,
                   "Create a key that signs gateway lists; keep it offline");
  command.add_flag("--issuer", options->is_issuer, "Create a key that signs grants, in PEM")
      ->excludes("--authority");
  command.footer(R"text(Examples:
  echo "robot-17 $(mpdgram keygen robot-17.key)" >> robots.txt
  mpdgram keygen --authority authority.key
  mpdgram keygen --public gateway.key)text");
  command.callback([options, &exit_status] { exit_status = run_keygen(*options); });
}

}  // namespace mpdgram::cli
