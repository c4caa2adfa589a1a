# Usage: cmake -DOUTPUT=FILE -DPAGE_FILES=LIST -DLIBRARY_FILES=LIST -P EmbedFiles.cmake
# Writes the definition of list_embedded_files in src/console/server/embedded_files.h.
cmake_minimum_required(VERSION 3.22)

set(entries "")
foreach(file IN LISTS PAGE_FILES LIBRARY_FILES)
  cmake_path(GET file FILENAME path)
  if(file IN_LIST LIBRARY_FILES)
    string(PREPEND path mpdgram/)
  endif()
  file(READ ${file} digits HEX)
  string(REGEX REPLACE "(..)" "\\\\x\\1" content "${digits}")
  string(APPEND entries "      {\"/${path}\", \"${content}\"sv},\n")
endforeach()
file(WRITE ${OUTPUT} "#include \"console/server/embedded_files.h\"

std::span<const mpdgram::console::EmbeddedFile> mpdgram::console::list_embedded_files() {
  using namespace std::string_view_literals;
  static constexpr EmbeddedFile kFiles[] = {
${entries}  };
  return kFiles;
}
")
