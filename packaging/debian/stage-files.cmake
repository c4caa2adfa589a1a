# Run by CPack: adds the files that only the Debian package has.
file(COPY ${CMAKE_CURRENT_LIST_DIR}/../config/ DESTINATION ${CPACK_TEMPORARY_DIRECTORY}/etc/mpdgram
     NO_SOURCE_PERMISSIONS)
file(COPY ${CMAKE_CURRENT_LIST_DIR}/copyright
     DESTINATION ${CPACK_TEMPORARY_DIRECTORY}/usr/share/doc/mpdgram NO_SOURCE_PERMISSIONS)
