set(CMAKE_CXX_STANDARD 20)
set(CMAKE_CXX_STANDARD_REQUIRED ON)
set(CMAKE_CXX_EXTENSIONS OFF)
set(CMAKE_EXPORT_COMPILE_COMMANDS ON)
set(CMAKE_POSITION_INDEPENDENT_CODE ON)
set(CMAKE_UNITY_BUILD ${MPDGRAM_USE_UNITY_BUILD})
set(CMAKE_UNITY_BUILD_BATCH_SIZE 0)
add_compile_options(-Wall -Wextra -Wshadow -Wno-missing-field-initializers
                    -fno-semantic-interposition)
# Deadlines need optimized code, also in a project that sets no build type.
add_compile_options("$<$<CONFIG:>:-O2;-DNDEBUG>")

add_custom_target(mpdgram_check_includes
  COMMAND ${CMAKE_COMMAND} -DSOURCE_DIRECTORY=${PROJECT_SOURCE_DIR}
          -P ${PROJECT_SOURCE_DIR}/cmake/CheckIncludes.cmake
  COMMENT "Checking includes against the layers" VERBATIM)

function(mpdgram_add_layers)
  foreach(directory IN LISTS ARGN)
    add_subdirectory(${directory})
  endforeach()
endfunction()

# Defines the static library mpdgram_<name> from the sources in the current directory.
function(mpdgram_add_module name)
  cmake_parse_arguments(PARSE_ARGV 1 ARG "" "" "DEPENDS")
  file(GLOB sources CONFIGURE_DEPENDS *.cpp)
  add_library(mpdgram_${name} STATIC ${sources})
  target_include_directories(mpdgram_${name} PUBLIC
    ${PROJECT_SOURCE_DIR}/include ${PROJECT_SOURCE_DIR}/src ${PROJECT_SOURCE_DIR})
  target_link_libraries(mpdgram_${name} PUBLIC ${ARG_DEPENDS})
  add_dependencies(mpdgram_${name} mpdgram_check_includes)

  file(RELATIVE_PATH directory ${PROJECT_SOURCE_DIR} ${CMAKE_CURRENT_SOURCE_DIR})
  if(directory MATCHES "${MPDGRAM_SANS_IO_PATTERN}")
    add_custom_command(TARGET mpdgram_${name} POST_BUILD
      COMMAND ${CMAKE_COMMAND} -DNM=${CMAKE_NM} -DLIBRARY=$<TARGET_FILE:mpdgram_${name}>
              -P ${PROJECT_SOURCE_DIR}/cmake/CheckSansIo.cmake VERBATIM)
  endif()
endfunction()

# Defines the GoogleTest executable <name>_test and registers its cases with CTest. Their label
# is the directory below tests/.
function(mpdgram_add_test name)
  cmake_parse_arguments(PARSE_ARGV 1 ARG "" "" "SOURCES;DEPENDS")
  add_executable(${name}_test ${ARG_SOURCES})
  target_include_directories(${name}_test PRIVATE ${PROJECT_SOURCE_DIR}/tests)
  target_link_libraries(${name}_test PRIVATE ${ARG_DEPENDS} GTest::gmock GTest::gtest_main)
  cmake_path(RELATIVE_PATH CMAKE_CURRENT_SOURCE_DIR BASE_DIRECTORY ${PROJECT_SOURCE_DIR}/tests
             OUTPUT_VARIABLE label)
  # CTest starts the highest cost first. The simulations take minutes under sanitizers or qemu.
  set(cost 0)
  if(label MATCHES "^(load|regression|simulator)$")
    set(cost 1000)
  endif()
  gtest_discover_tests(${name}_test DISCOVERY_MODE PRE_TEST DISCOVERY_TIMEOUT 60
                       PROPERTIES LABELS ${label} TIMEOUT 1800 COST ${cost})
endfunction()

# Defines the libFuzzer executable fuzzers/<name>_fuzzer. Without MPDGRAM_BUILD_FUZZERS the sources
# are only compiled, so that every build checks them.
function(mpdgram_add_fuzzer name)
  cmake_parse_arguments(PARSE_ARGV 1 ARG "" "" "SOURCES;DEPENDS")
  if(MPDGRAM_BUILD_FUZZERS)
    add_executable(${name}_fuzzer ${ARG_SOURCES})
    target_link_options(${name}_fuzzer PRIVATE -fsanitize=fuzzer)
    set_target_properties(${name}_fuzzer PROPERTIES RUNTIME_OUTPUT_DIRECTORY
                                                    ${PROJECT_BINARY_DIR}/fuzzers)
    add_dependencies(fuzzers ${name}_fuzzer)
  else()
    add_library(${name}_fuzzer OBJECT ${ARG_SOURCES})
  endif()
  target_include_directories(${name}_fuzzer PRIVATE ${PROJECT_SOURCE_DIR}/tests)
  target_link_libraries(${name}_fuzzer PRIVATE ${ARG_DEPENDS})
endfunction()
