# Writes `output`, a C++ file that holds each of `files` under its path relative to `root`.
set(entries "")
foreach(file IN LISTS files)
  cmake_path(RELATIVE_PATH file BASE_DIRECTORY ${root} OUTPUT_VARIABLE name)
  file(READ ${file} hex HEX)
  string(REGEX REPLACE "(..)" "\\\\x\\1" escaped "${hex}")
  string(APPEND entries "    {\"/${name}\", \"${escaped}\"},\n")
endforeach()
file(WRITE ${output} "#include \"pages/embedded_files.hpp\"

std::span<const tuvalo::pages::EmbeddedFile> tuvalo::pages::get_embedded_files() {
  static constexpr EmbeddedFile files[]{
${entries}  };
  return files;
}
")
