#include "runtime/program/program_check.h"

#include <elf.h>
#include <fcntl.h>
#include <link.h>
#include <sys/mman.h>
#include <sys/stat.h>
#include <sys/xattr.h>
#include <unistd.h>

#include <algorithm>
#include <cstdlib>
#include <cstring>
#include <utility>

/// The linker defines this as the ELF header of the file that contains this code.
extern "C" [[gnu::visibility("hidden")]] const ElfW(Ehdr) kOwnElfHeader __asm__("__ehdr_start");

namespace mpdgram::program {
namespace {

/// The kernel's limit on scripts whose interpreters are scripts.
constexpr int kMaxInterpreterDepth = 5;
constexpr std::string_view kDefaultSearchPath = "/bin:/usr/bin";

/// Removes and returns the part of `text` before the first of `separators`, which it removes too.
std::string_view take_field(std::string_view& text, std::string_view separators) {
  const std::string_view field{text.begin(), std::ranges::find_first_of(text, separators)};
  text.remove_prefix(std::min(field.size() + 1, text.size()));
  return field;
}

std::string_view take_word(std::string_view& text) {
  text.remove_prefix(std::min(text.find_first_not_of(" \t"), text.size()));
  return take_field(text, " \t");
}

/// Returns false if the result is too long.
bool join_path(std::string_view directory, std::string_view name, PathBuffer& path) {
  if (directory.size() + name.size() + 2 > path.size()) {
    return false;
  }
  char* end = std::ranges::copy(directory, path.data()).out;
  if (!directory.empty()) {
    *end++ = '/';
  }
  *std::ranges::copy(name, end).out = '\0';
  return true;
}

bool is_executable(const char* path, struct stat& status) {
  return stat(path, &status) == 0 && S_ISREG(status.st_mode) && access(path, X_OK) == 0;
}

/// A read-only mapping of a file. Reads beyond its end return zeros.
class FileImage {
 public:
  FileImage(const char* path, std::size_t size) {
    const int descriptor = open(path, O_RDONLY | O_CLOEXEC);
    if (descriptor < 0) {
      return;
    }
    void* const address = mmap(nullptr, size, PROT_READ, MAP_PRIVATE, descriptor, 0);
    close(descriptor);
    is_readable_ = address != MAP_FAILED || size == 0;
    if (address != MAP_FAILED) {
      content_ = {static_cast<const char*>(address), size};
    }
  }
  FileImage(const FileImage&) = delete;
  FileImage& operator=(const FileImage&) = delete;
  ~FileImage() {
    if (!content_.empty()) {
      munmap(const_cast<char*>(content_.data()), content_.size());
    }
  }

  [[nodiscard]] bool is_readable() const { return is_readable_; }
  [[nodiscard]] std::string_view get_content() const { return content_; }

  /// Returns element `index` of the array at `offset`.
  template <typename Record>
  [[nodiscard]] Record read_record(std::size_t offset, std::size_t index = 0) const {
    Record record{};
    if (const std::string_view rest = get_suffix(offset); index < rest.size() / sizeof(record)) {
      std::memcpy(&record, &rest[index * sizeof(record)], sizeof(record));
    }
    return record;
  }

  /// Returns the null-terminated string at `offset`.
  [[nodiscard]] std::string_view read_string(std::size_t offset) const {
    const std::string_view rest = get_suffix(offset);
    return {rest.begin(), std::ranges::find(rest, '\0')};
  }

  [[nodiscard]] std::string_view read_bytes(std::size_t offset, std::size_t size) const {
    const std::string_view rest = get_suffix(offset);
    return {rest.begin(), rest.begin() + std::min(rest.size(), size)};
  }

 private:
  [[nodiscard]] std::string_view get_suffix(std::size_t offset) const {
    std::string_view rest = content_;
    rest.remove_prefix(std::min(offset, rest.size()));
    return rest;
  }

  std::string_view content_;
  bool is_readable_ = false;
};

std::string_view find_dynamic_linker(const FileImage& image, const ElfW(Ehdr) & header) {
  for (std::size_t index = 0; index < header.e_phnum; ++index) {
    if (const auto segment = image.read_record<ElfW(Phdr)>(header.e_phoff, index);
        segment.p_type == PT_INTERP) {
      return image.read_string(segment.p_offset);
    }
  }
  return {};
}

ElfW(Shdr) find_section(const FileImage& image, const ElfW(Ehdr) & header, std::string_view name) {
  const auto names = image.read_record<ElfW(Shdr)>(header.e_shoff, header.e_shstrndx);
  for (std::size_t index = 0; index < header.e_shnum; ++index) {
    if (const auto section = image.read_record<ElfW(Shdr)>(header.e_shoff, index);
        image.read_string(names.sh_offset + section.sh_name) == name) {
      return section;
    }
  }
  return {};
}

/// liburing makes its system calls itself, so the library can disable only a shared liburing.
bool contains_liburing(const FileImage& image, const ElfW(Ehdr) & header) {
  const auto table = find_section(image, header, ".symtab");
  const auto names = image.read_record<ElfW(Shdr)>(header.e_shoff, table.sh_link);
  const std::size_t table_size = std::min<std::size_t>(table.sh_size, image.get_content().size());
  for (std::size_t index = 0; index < table_size / sizeof(ElfW(Sym)); ++index) {
    if (const auto symbol = image.read_record<ElfW(Sym)>(table.sh_offset, index);
        symbol.st_shndx != SHN_UNDEF &&
        image.read_string(names.sh_offset + symbol.st_name).starts_with("io_uring_queue_init")) {
      return true;
    }
  }
  return false;
}

/// Returns true if `code` loads the number of io_uring_setup, and then makes a system call.
bool calls_io_uring_setup(std::string_view code) {
  using namespace std::string_view_literals;
  constexpr std::size_t kMaxDistance = 128;
  const auto [load, call] = kOwnElfHeader.e_machine == EM_X86_64
                                ? std::pair{"\xb8\xa9\x01\0\0"sv, "\x0f\x05"sv}  // mov eax; syscall
                                : std::pair{"\x28\x35\x80\xd2"sv, "\x01\0\0\xd4"sv};  // mov x8; svc
  while (const void* const match =
             code.empty() ? nullptr : memmem(code.data(), code.size(), load.data(), load.size())) {
    code.remove_prefix(static_cast<const char*>(match) - code.data() + load.size());
    if (memmem(code.data(), std::min(code.size(), kMaxDistance), call.data(), call.size()) !=
        nullptr) {
      return true;
    }
  }
  return false;
}

std::optional<std::string_view> find_elf_obstacle(const FileImage& image, CheckDepth depth) {
  const auto header = image.read_record<ElfW(Ehdr)>(0);
  if (header.e_machine != kOwnElfHeader.e_machine ||
      header.e_ident[EI_CLASS] != kOwnElfHeader.e_ident[EI_CLASS]) {
    return "is for another processor architecture";
  }
  if (find_section(image, header, ".go.buildinfo").sh_type != SHT_NULL ||
      find_section(image, header, ".note.go.buildid").sh_type != SHT_NULL) {
    return "is a Go program, which receives without the C library";
  }
  const std::string_view linker = find_dynamic_linker(image, header);
  if (linker.empty()) {
    return "is statically linked";
  }
  if (linker.find("ld-musl") != std::string_view::npos) {
    return "is linked with musl instead of glibc";
  }
  const auto text = find_section(image, header, ".text");
  if (calls_io_uring_setup(image.read_bytes(text.sh_offset, text.sh_size)) ||
      (depth == CheckDepth::symbols && contains_liburing(image, header))) {
    return "contains liburing, and io_uring receives without the C library";
  }
  return std::nullopt;
}

/// The dynamic linker ignores LD_PRELOAD for a program that gains privileges.
std::optional<std::string_view> find_privilege(const char* path, const struct stat& status) {
  constexpr mode_t kSetgidMode = S_ISGID | S_IXGRP;
  if ((status.st_mode & S_ISUID) != 0 || (status.st_mode & kSetgidMode) == kSetgidMode) {
    return "is setuid or setgid, so the dynamic linker does not preload a library into it";
  }
  if (getxattr(path, "security.capability", nullptr, 0) > 0) {
    return "has file capabilities, so the dynamic linker does not preload a library into it";
  }
  return std::nullopt;
}

/// Stores the interpreter of `script`, which starts with "#!", or the program that its `env` runs.
bool find_interpreter(std::string_view script, PathBuffer& path) {
  script.remove_prefix(2);
  std::string_view line = take_field(script, "\n");
  const std::string_view interpreter = take_word(line);
  if (interpreter.ends_with("/env")) {
    std::string_view name = take_word(line);
    while (name.starts_with('-') || name.find('=') != std::string_view::npos) {
      name = take_word(line);
    }
    if (find_program(name, path)) {
      return true;
    }
  }
  return join_path({}, interpreter, path);
}

}  // namespace

bool find_program(std::string_view name, PathBuffer& path) {
  if (name.find('/') != std::string_view::npos) {
    return join_path({}, name, path);
  }
  const char* const variable = std::getenv("PATH");
  std::string_view directories = variable != nullptr ? variable : kDefaultSearchPath;
  for (auto count = std::ranges::count(directories, ':') + 1; count > 0; --count) {
    const std::string_view directory = take_field(directories, ":");
    if (struct stat status{}; join_path(directory.empty() ? "." : directory, name, path) &&
                              is_executable(path.data(), status)) {
      return true;
    }
  }
  return false;
}

std::optional<std::string_view> find_obstacle(PathBuffer& path, CheckDepth depth) {
  for (int script_count = 0; script_count <= kMaxInterpreterDepth; ++script_count) {
    struct stat status {};
    if (!is_executable(path.data(), status)) {
      break;
    }
    const FileImage image{path.data(), static_cast<std::size_t>(status.st_size)};
    if (!image.is_readable()) {
      return "is not readable, so its type is unknown";
    }
    if (image.get_content().starts_with(ELFMAG)) {
      const auto privilege = find_privilege(path.data(), status);
      return privilege ? privilege : find_elf_obstacle(image, depth);
    }
    if (!image.get_content().starts_with("#!") || !find_interpreter(image.get_content(), path)) {
      break;
    }
  }
  return std::nullopt;
}

}  // namespace mpdgram::program
