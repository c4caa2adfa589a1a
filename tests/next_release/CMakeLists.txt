# Builds next-release/mpdgram and next-release/libmpdgram.so, which stand for a later release: each
# message has an extra field, and they announce an extra capability. Only the modules that use the
# field codec are compiled again. Their objects precede the archives, and so replace those modules.

set(output_directory ${PROJECT_BINARY_DIR}/next-release)

add_library(next_release_support STATIC extra_field.cpp)
target_link_libraries(next_release_support PUBLIC mpdgram_wire)

# Defines the object library `name` from the modules in the directories ARGN that use the codec.
function(add_next_release_objects name)
  add_library(${name} OBJECT)
  target_compile_options(${name} PRIVATE -include ${CMAKE_CURRENT_SOURCE_DIR}/extra_field.h)
  target_link_libraries(${name} PUBLIC next_release_support)
  set_target_properties(${name} PROPERTIES UNITY_BUILD_MODE GROUP EXPORT_COMPILE_COMMANDS OFF)
  foreach(directory IN LISTS ARGN)
    file(GLOB sources CONFIGURE_DEPENDS ${PROJECT_SOURCE_DIR}/${directory}/*.cpp)
    list(FILTER sources EXCLUDE REGEX "/wire/capabilities.cpp$")
    foreach(source IN LISTS sources)
      file(STRINGS ${source} codec_includes REGEX "core/wire/field_codec.h")
      if(codec_includes)
        get_directory_property(module DIRECTORY ${PROJECT_SOURCE_DIR}/${directory}
                               BUILDSYSTEM_TARGETS)
        target_sources(${name} PRIVATE ${sources})
        set_source_files_properties(${sources} PROPERTIES UNITY_GROUP ${module})
        target_link_libraries(${name} PUBLIC ${module})
        break()
      endif()
    endforeach()
  endforeach()
endfunction()

add_next_release_objects(next_release_library_objects ${MPDGRAM_LIBRARY_LAYERS})
add_next_release_objects(next_release_program_objects ${MPDGRAM_PROGRAM_LAYERS})

add_executable(next_release_cli)
target_link_libraries(next_release_cli PRIVATE
  next_release_library_objects next_release_program_objects mpdgram_cli_objects)
set_target_properties(next_release_cli PROPERTIES OUTPUT_NAME mpdgram
                                                  RUNTIME_OUTPUT_DIRECTORY ${output_directory})

file(MAKE_DIRECTORY ${output_directory})
file(CREATE_LINK ../libmpdgram-preload.so ${output_directory}/libmpdgram-preload.so SYMBOLIC)

get_target_property(shared_sources mpdgram_shared SOURCES)
add_library(next_release_shared SHARED ${shared_sources})
target_link_libraries(next_release_shared PRIVATE next_release_library_objects mpdgram_c_api)
target_link_options(next_release_shared PRIVATE $<TARGET_PROPERTY:mpdgram_shared,LINK_OPTIONS>)
get_target_property(abi_version mpdgram_shared SOVERSION)
set_target_properties(next_release_shared PROPERTIES
  LIBRARY_OUTPUT_DIRECTORY ${output_directory} OUTPUT_NAME mpdgram SOVERSION ${abi_version})

mpdgram_add_test(next_release SOURCES capabilities_test.cpp
  DEPENDS next_release_library_objects endpoint_test_support)
