include(CMakePackageConfigHelpers)
include(GNUInstallDirs)

set(MPDGRAM_INSTALL_PYTHONDIR lib/python3/dist-packages
    CACHE STRING "Directory of the Python package, relative to the installation prefix")
set(CMAKE_INSTALL_DEFAULT_COMPONENT_NAME main)
set(package_directory ${CMAKE_INSTALL_LIBDIR}/cmake/mpdgram)

install(TARGETS mpdgram_shared EXPORT mpdgram-targets
        INCLUDES DESTINATION ${CMAKE_INSTALL_INCLUDEDIR})
install(DIRECTORY include/mpdgram TYPE INCLUDE FILES_MATCHING PATTERN *.h)
install(EXPORT mpdgram-targets NAMESPACE mpdgram:: DESTINATION ${package_directory})
# A project that asks for an earlier minor version still builds.
write_basic_package_version_file(mpdgram-config-version.cmake COMPATIBILITY SameMajorVersion)
install(FILES cmake/mpdgram-config.cmake ${PROJECT_BINARY_DIR}/mpdgram-config-version.cmake
        DESTINATION ${package_directory})

# Paths relative to the pkg-config file stay correct under `cmake --install --prefix`.
file(RELATIVE_PATH include_directory_from_libdir ${CMAKE_INSTALL_FULL_LIBDIR}
     ${CMAKE_INSTALL_FULL_INCLUDEDIR})
configure_file(cmake/mpdgram.pc.in mpdgram.pc @ONLY)
install(FILES ${PROJECT_BINARY_DIR}/mpdgram.pc DESTINATION ${CMAKE_INSTALL_LIBDIR}/pkgconfig)

install(DIRECTORY bindings/python/src/mpdgram DESTINATION ${MPDGRAM_INSTALL_PYTHONDIR}
        PATTERN __pycache__ EXCLUDE)
cmake_path(ABSOLUTE_PATH MPDGRAM_INSTALL_PYTHONDIR BASE_DIRECTORY ${CMAKE_INSTALL_PREFIX}
           OUTPUT_VARIABLE python_directory)
file(RELATIVE_PATH library_directory ${python_directory}/mpdgram ${CMAKE_INSTALL_FULL_LIBDIR})
file(GENERATE OUTPUT ${PROJECT_BINARY_DIR}/library-location
     CONTENT "${library_directory}/$<TARGET_SONAME_FILE_NAME:mpdgram_shared>")
install(FILES ${PROJECT_BINARY_DIR}/library-location
        DESTINATION ${MPDGRAM_INSTALL_PYTHONDIR}/mpdgram)
if(MPDGRAM_BUILD_GSTREAMER)
  install(TARGETS gstmpdgram DESTINATION ${CMAKE_INSTALL_LIBDIR}/gstreamer-1.0 COMPONENT gstreamer)
endif()
install(FILES CHANGELOG.md LICENSE TYPE DOC)
# demo.py imports modules of the checkout.
install(DIRECTORY docs examples TYPE DOC USE_SOURCE_PERMISSIONS PATTERN __pycache__ EXCLUDE
        PATTERN demo.py EXCLUDE)

if(MPDGRAM_BUILD_PROGRAM)
  add_subdirectory(packaging)
endif()
