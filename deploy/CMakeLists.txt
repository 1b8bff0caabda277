# Install rules, and the Debian package that contains them.
include(CMakePackageConfigHelpers)
include(GNUInstallDirs)

install(TARGETS reckon)
install(TARGETS reckon_shared EXPORT reckon-targets FILE_SET HEADERS)

set(config_directory ${CMAKE_INSTALL_LIBDIR}/cmake/reckon)
write_basic_package_version_file(reckon-config-version.cmake COMPATIBILITY SameMajorVersion)
install(EXPORT reckon-targets NAMESPACE reckon:: DESTINATION ${config_directory})
install(FILES ${PROJECT_SOURCE_DIR}/cmake/reckon-config.cmake
              ${CMAKE_CURRENT_BINARY_DIR}/reckon-config-version.cmake
        DESTINATION ${config_directory})

add_custom_command(OUTPUT reckon.bash COMMAND reckon completion > reckon.bash DEPENDS reckon)
add_custom_target(reckon_completion ALL DEPENDS reckon.bash)
install(FILES ${CMAKE_CURRENT_BINARY_DIR}/reckon.bash
        DESTINATION share/bash-completion/completions RENAME reckon)

# The linker lists the static libraries that the program contains.
set(link_inputs ${CMAKE_CURRENT_BINARY_DIR}/reckon-link-inputs.d)
target_link_options(reckon PRIVATE LINKER:--dependency-file=${link_inputs})
set(collect_notices ${PROJECT_SOURCE_DIR}/scripts/collect-notices.sh)
add_custom_command(OUTPUT copyright DEPENDS reckon ${collect_notices} VERBATIM
                   COMMAND sed -n "s|^\\(/.*\\.a\\):$|\\1|p" ${link_inputs} |
                           xargs ${collect_notices} > copyright)
add_custom_target(reckon_copyright ALL DEPENDS copyright)
install(FILES ${CMAKE_CURRENT_BINARY_DIR}/copyright ${PROJECT_SOURCE_DIR}/CHANGELOG.md TYPE DOC)

install(DIRECTORY systemd/ DESTINATION lib/systemd/system FILES_MATCHING PATTERN *.service)
install(FILES systemd/sysusers.conf DESTINATION lib/sysusers.d RENAME reckon.conf)
install(FILES systemd/tmpfiles.conf DESTINATION lib/tmpfiles.d RENAME reckon.conf)
install(DIRECTORY grafana prometheus DESTINATION share/reckon)
install(DIRECTORY ${PROJECT_SOURCE_DIR}/docs ${PROJECT_SOURCE_DIR}/examples TYPE DOC
        USE_SOURCE_PERMISSIONS)

set(CPACK_GENERATOR DEB)
set(CPACK_PACKAGE_CONTACT "Reckon maintainers")
set(CPACK_PACKAGE_DESCRIPTION_SUMMARY "Object storage cluster whose clients compute placement")
set(CPACK_PACKAGE_DESCRIPTION "Monitor, storage node, S3 gateway, command line and C++ client.")
set(CPACK_STRIP_FILES ON)
set(CPACK_DEBIAN_FILE_NAME DEB-DEFAULT)
file(GLOB CPACK_DEBIAN_PACKAGE_CONTROL_EXTRA debian/*)
set(CPACK_DEBIAN_PACKAGE_CONTROL_STRICT_PERMISSION ON)
set(CPACK_DEBIAN_PACKAGE_DEPENDS "libexpected-dev, systemd | systemd-sysusers, \
systemd | systemd-tmpfiles")
set(CPACK_DEBIAN_PACKAGE_SECTION admin)
set(CPACK_DEBIAN_PACKAGE_SHLIBDEPS ON)
include(CPack)
