# Run by CPack: adds the files that only the Debian packages have.
file(COPY ${CMAKE_CURRENT_LIST_DIR}/../config/
     DESTINATION ${CPACK_TEMPORARY_DIRECTORY}/main/etc/mpdgram NO_SOURCE_PERMISSIONS)
string(TIMESTAMP build_date "%a, %d %b %Y %H:%M:%S +0000" UTC)
foreach(component IN LISTS CPACK_COMPONENTS_ALL)
  string(TOUPPER ${component} prefix)
  set(package_name ${CPACK_DEBIAN_${prefix}_PACKAGE_NAME})
  set(directory ${CPACK_TEMPORARY_DIRECTORY}/${component}/usr/share/doc/${package_name})
  file(COPY ${CMAKE_CURRENT_LIST_DIR}/copyright NO_SOURCE_PERMISSIONS DESTINATION ${directory})
  configure_file(${CMAKE_CURRENT_LIST_DIR}/changelog.in ${directory}/changelog
                 NO_SOURCE_PERMISSIONS @ONLY)
  execute_process(COMMAND gzip -9 --no-name ${directory}/changelog COMMAND_ERROR_IS_FATAL ANY)
endforeach()
