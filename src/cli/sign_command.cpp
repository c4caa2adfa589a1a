#include <sys/stat.h>
#include <unistd.h>

#include <fcntl.h>

#include <memory>

#include <fmt/format.h>

#include "api/authority_keys.h"
#include "base/error.h"
#include "cli/commands.h"
#include "core/crypto/hash.h"
#include "core/membership/gateway_list_text.h"
#include "runtime/io/text_file.h"
#include "runtime/log/durable_file.h"

namespace mpdgram::cli {
namespace {

struct SignOptions {
  std::string key_path;
  std::string list_path;
  bool allows_unknown_fields = false;
};

/// Atomically replaces the file that `link_path` leads to, and keeps its owner and permissions.
Result<void> replace_list_file(const std::filesystem::path& link_path, std::string_view text) {
  std::error_code error;
  const std::filesystem::path path = std::filesystem::canonical(link_path, error);
  struct stat status {};
  if (error || ::stat(path.c_str(), &status) != 0 || !S_ISREG(status.st_mode)) {
    return make_error("{}: expected a regular file", link_path.string());
  }
  std::string temporary_path = path.string() + ".XXXXXX";
  const int descriptor = ::mkostemp(temporary_path.data(), O_CLOEXEC);
  if (descriptor < 0) {
    return io::make_system_error("cannot create a file in " + path.parent_path().string());
  }
  const io::FileDescriptor file{descriptor};
  // Only root can give a file away, but its owner can keep a group to which the owner belongs.
  [[maybe_unused]] const bool has_kept_group =
      ::fchown(descriptor, status.st_uid, status.st_gid) == 0 ||
      ::fchown(descriptor, ::geteuid(), status.st_gid) == 0;
  Result<void> result;
  if (::fchmod(descriptor, status.st_mode & ACCESSPERMS) != 0) {
    result = io::make_system_error("cannot set the permissions of " + temporary_path);
  }
  return result
      .and_then([&] { return log::write_durably(file, temporary_path, crypto::to_bytes(text), 0); })
      .and_then([&] { return log::rename_durably(temporary_path, path); })
      .or_else([&](const Error& /*error*/) { ::unlink(temporary_path.c_str()); });
}

int run_sign(const SignOptions& options) {
  const auto key = api::load_authority_key(options.key_path);
  const auto text = read_verbatim_text_file(options.list_path, membership::kMaxListTextSize);
  const auto signed_text = check_all(key, text).and_then([&] {
    using enum membership::UnknownFieldPolicy;
    return membership::sign_list_text(*text, options.list_path, *key,
                                      options.allows_unknown_fields ? accept : reject);
  });
  if (!signed_text) {
    return report_error(signed_text.error());
  }
  if (*signed_text != *text) {
    if (const auto result = replace_list_file(options.list_path, *signed_text); !result) {
      return report_error(result.error(), kExitFailure);
    }
  }
  const auto list = membership::parse_signed_list(*signed_text, options.list_path);
  fmt::print("signed version {} with the authority {}; gateways: {}, revoked keys: {}\n",
             list->id.version, to_string(list->signer), list->content.entries.size(),
             list->content.revoked_keys.size());
  return kExitSuccess;
}

}  // namespace

void add_sign_command(CLI::App& app, int& exit_status) {
  const auto options = std::make_shared<SignOptions>();
  CLI::App& command = *app.add_subcommand("sign", "Sign a gateway list in place");
  command.add_option("LIST", options->list_path, "The file that gateways get with --gateways")
      ->required();
  command.add_option("--key", options->key_path, "The key from `mpdgram keygen --authority`")
      ->type_name("FILE")
      ->required();
  command.add_flag("--allow-unknown-fields", options->allows_unknown_fields,
                   "Also sign lines and attributes that only a later version knows");
  command.footer(R"text(The list has these lines, and # comments:
  version NUMBER                (incremented if only the other lines have changed)
  PUBLIC_KEY@HOST:PORT [zone=NAME] [region=NAME] [weight=NUMBER]
  revoked PUBLIC_KEY            (a gateway's key that nobody may trust)
  revoked-authority PUBLIC_KEY  (and every --authority before it)
  fleet NAME                    (if fleets share an authority; see --fleet)

Example:
  mpdgram sign --key authority.key gateways.txt)text");
  command.callback([options, &exit_status] { exit_status = run_sign(*options); });
}

}  // namespace mpdgram::cli
