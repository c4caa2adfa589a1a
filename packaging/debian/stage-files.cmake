# Run by CPack: adds the files that only the Debian packages have.
file(COPY ${CMAKE_CURRENT_LIST_DIR}/../config/
     DESTINATION ${CPACK_TEMPORARY_DIRECTORY}/main/etc/mpdgram NO_SOURCE_PERMISSIONS)
foreach(component IN LISTS CPACK_COMPONENTS_ALL)
  string(TOUPPER ${component} prefix)
  file(COPY ${CMAKE_CURRENT_LIST_DIR}/copyright NO_SOURCE_PERMISSIONS DESTINATION
       ${CPACK_TEMPORARY_DIRECTORY}/${component}/usr/share/doc/${CPACK_DEBIAN_${prefix}_PACKAGE_NAME})
endforeach()
