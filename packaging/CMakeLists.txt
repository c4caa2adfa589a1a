# Installs the program with its services and data files, and describes the Debian packages.

function(mpdgram_install_service role)
  cmake_parse_arguments(PARSE_ARGV 1 unit ""
                        "USER;STATE_DIRECTORY;GUIDE;REQUIREMENTS;CAPABILITIES;RELOAD" "")
  configure_file(mpdgram.service.in mpdgram-${role}.service @ONLY)
  install(FILES ${CMAKE_CURRENT_BINARY_DIR}/mpdgram-${role}.service DESTINATION lib/systemd/system)
endfunction()

set(reload_setting "ExecReload=/bin/sh -c 'kill -HUP $MAINPID'")
# A robot does not wait for all of its links, because it starts on any one of them. Before Linux 5.7,
# SO_BINDTODEVICE needs CAP_NET_RAW.
mpdgram_install_service(robot USER mpdgram STATE_DIRECTORY mpdgram/robot GUIDE quick-start
                        REQUIREMENTS network.target CAPABILITIES CAP_NET_RAW)
mpdgram_install_service(gateway USER mpdgram STATE_DIRECTORY mpdgram/gateway GUIDE quick-start
                        REQUIREMENTS network-online.target RELOAD "${reload_setting}")
# A console has a user of its own, because `mpdgram` can read a gateway's key and command its robots.
# The unit requests tcp_bbr, because a file in modules-load.d would also load it on every robot.
mpdgram_install_service(console USER mpdgram-console STATE_DIRECTORY mpdgram-console GUIDE console
                        REQUIREMENTS "network-online.target modprobe@tcp_bbr.service"
                        CAPABILITIES CAP_NET_BIND_SERVICE RELOAD "${reload_setting}")

install(TARGETS mpdgram_cli)
install(TARGETS mpdgram_preload DESTINATION ${CMAKE_INSTALL_LIBDIR}/mpdgram)
install(FILES mpdgram-moderation@.service DESTINATION lib/systemd/system)
install(FILES sysctl.conf DESTINATION lib/sysctl.d RENAME 05-mpdgram.conf)
install(FILES sysusers.conf DESTINATION lib/sysusers.d RENAME mpdgram.conf)
install(FILES tmpfiles.conf DESTINATION lib/tmpfiles.d RENAME mpdgram.conf)
install(DIRECTORY config ../scenarios DESTINATION ${CMAKE_INSTALL_DATADIR}/mpdgram)
install(FILES ../examples/monitoring/alerts.yml ../examples/monitoring/dashboard.json
        DESTINATION ${CMAKE_INSTALL_DATADIR}/mpdgram)
install(DIRECTORY ../bindings/web DESTINATION ${CMAKE_INSTALL_DATADIR}/mpdgram)
install(DIRECTORY ../tools/wireshark DESTINATION ${CMAKE_INSTALL_DATADIR}/mpdgram)

set(CPACK_GENERATOR DEB)
set(CPACK_PACKAGE_CONTACT "The mpdgram authors <maintainers@mpdgram.example>")
set(CPACK_DEB_COMPONENT_INSTALL ON)
set(CPACK_DEBIAN_MAIN_PACKAGE_NAME mpdgram)
set(CPACK_DEBIAN_MAIN_DESCRIPTION
    "Carries datagrams between robots and gateways over several network paths, in
order and never late. Contains the program, its services, the C and C++ library
and the Python package.")
set(CPACK_STRIP_FILES ON)
# Only the package writes to /etc: dpkg keeps edited files, and `cmake --install` would not.
set(CPACK_PRE_BUILD_SCRIPTS ${CMAKE_CURRENT_SOURCE_DIR}/debian/stage-files.cmake)
set(CPACK_DEBIAN_FILE_NAME DEB-DEFAULT)
set(CPACK_DEBIAN_PACKAGE_SECTION net)
set(CPACK_DEBIAN_PACKAGE_SOURCE mpdgram)
set(CPACK_DEBIAN_MAIN_PACKAGE_DEPENDS
    "libexpected-dev, systemd | systemd-sysusers, systemd | systemd-tmpfiles")
if(MPDGRAM_USE_IPSEC_MB)
  # It is loaded at run time, so dpkg-shlibdeps does not see it.
  set(CPACK_DEBIAN_MAIN_PACKAGE_RECOMMENDS "libipsec-mb1 | libipsec-mb2")
endif()
set(CPACK_DEBIAN_MAIN_PACKAGE_SUGGESTS "python3 (>= 3.10)")
set(CPACK_DEBIAN_PACKAGE_SHLIBDEPS ON)
set(CPACK_DEBIAN_PACKAGE_GENERATE_SHLIBS ON)
set(CPACK_DEBIAN_PACKAGE_GENERATE_SHLIBS_POLICY ">=")
set(CPACK_DEBIAN_PACKAGE_CONTROL_STRICT_PERMISSION ON)
set(CPACK_DEBIAN_MAIN_PACKAGE_CONTROL_EXTRA conffiles postinst postrm prerm triggers)
list(TRANSFORM CPACK_DEBIAN_MAIN_PACKAGE_CONTROL_EXTRA PREPEND
     ${CMAKE_CURRENT_SOURCE_DIR}/debian/)

set(CPACK_DEBIAN_GSTREAMER_PACKAGE_NAME gstreamer1.0-mpdgram)
set(CPACK_DEBIAN_GSTREAMER_DESCRIPTION
    "The GStreamer elements mpdgramsink and mpdgramsrc, which carry live video
through an mpdgram daemon and adapt the encoder to the network.")
set(CPACK_DEBIAN_GSTREAMER_PACKAGE_DEPENDS "mpdgram (= ${PROJECT_VERSION})")
set(CPACK_DEBIAN_GSTREAMER_PACKAGE_RECOMMENDS
    "gstreamer1.0-libav, gstreamer1.0-plugins-good, gstreamer1.0-plugins-ugly, gstreamer1.0-tools, gstreamer1.0-x")
set(CPACK_DEBIAN_PACKAGE_SHLIBDEPS_PRIVATE_DIRS ${PROJECT_BINARY_DIR})
include(CPack)
