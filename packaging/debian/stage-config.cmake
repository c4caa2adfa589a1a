# Run by CPack: adds the sample configuration to the package as /etc/mpdgram.
file(COPY ${CMAKE_CURRENT_LIST_DIR}/../config/ DESTINATION ${CPACK_TEMPORARY_DIRECTORY}/etc/mpdgram
     NO_SOURCE_PERMISSIONS)
