# What `cmake --install` and `./dev package` lay out.
include(GNUInstallDirs)

# The runtime is found beside the real program, and is nothing to run by hand.
set(programs lib/understudy)
install(TARGETS understudy DESTINATION ${programs})
if(TARGET understudy-runtime)
  install(TARGETS understudy-runtime understudy-folders DESTINATION ${programs})
endif()
file(MAKE_DIRECTORY ${CMAKE_CURRENT_BINARY_DIR}/bin)
file(CREATE_LINK ../${programs}/understudy ${CMAKE_CURRENT_BINARY_DIR}/bin/understudy SYMBOLIC)
install(FILES ${CMAKE_CURRENT_BINARY_DIR}/bin/understudy DESTINATION bin)

# The prefix is known only when installing.
install(CODE "
  set(program \${CMAKE_INSTALL_PREFIX}/bin/understudy)
  foreach(node replica gateway cover mirror machine)
    set(unit lib/systemd/system/understudy-\${node}@.service)
    configure_file(${CMAKE_CURRENT_SOURCE_DIR}/systemd/understudy-\${node}@.service.in
                   ${CMAKE_CURRENT_BINARY_DIR}/\${unit} @ONLY)
    file(INSTALL ${CMAKE_CURRENT_BINARY_DIR}/\${unit}
         DESTINATION \${CMAKE_INSTALL_PREFIX}/lib/systemd/system)
  endforeach()")
install(PROGRAMS systemd/understudy-covers DESTINATION lib/systemd/system-generators)
install(FILES systemd/sysusers.conf DESTINATION lib/sysusers.d RENAME understudy.conf)
install(FILES systemd/sysctl.conf DESTINATION lib/sysctl.d RENAME 30-understudy.conf)

install(FILES completion/understudy.bash DESTINATION share/bash-completion/completions
        RENAME understudy)
install(FILES completion/_understudy DESTINATION share/zsh/vendor-completions)
install(DIRECTORY examples ../docs DESTINATION ${CMAKE_INSTALL_DOCDIR})
# The manual links to these.
file(GLOB_RECURSE part_pages RELATIVE ${PROJECT_SOURCE_DIR} ../src/README.md ../tests/README.md)
foreach(page IN LISTS part_pages)
  get_filename_component(folder ${page} DIRECTORY)
  install(FILES ../${page} DESTINATION ${CMAKE_INSTALL_DOCDIR}/${folder})
endforeach()
install(FILES ../README.md ../CHANGELOG.md DESTINATION ${CMAKE_INSTALL_DOCDIR} OPTIONAL)
install(FILES ../LICENSE DESTINATION ${CMAKE_INSTALL_DOCDIR} RENAME copyright)

# add_page(NAME FOLDER SOURCE COMMAND...): installs the command's output as FOLDER/NAME.gz.
function(add_page name folder source)
  add_custom_command(OUTPUT ${name}.gz DEPENDS ${source} VERBATIM
                     COMMAND ${ARGN} > ${name}
                     COMMAND gzip -9 --no-name --force ${name})
  add_custom_target(${name}.page ALL DEPENDS ${name}.gz)
  install(FILES ${CMAKE_CURRENT_BINARY_DIR}/${name}.gz DESTINATION ${folder})
endfunction()

function(add_page_from_docs name section topic summary)
  set(source ${PROJECT_SOURCE_DIR}/docs/${topic}.md)
  add_page(${name}.${section} ${CMAKE_INSTALL_MANDIR}/man${section} ${source}
           ${CMAKE_CURRENT_SOURCE_DIR}/man-page ${name} ${section} ${summary} ${source})
endfunction()

set(changes ${PROJECT_SOURCE_DIR}/CHANGELOG.md)
add_page(changelog ${CMAKE_INSTALL_DOCDIR} ${changes} cat ${changes})
if(NOT SANITIZE)
  add_page(understudy.1 ${CMAKE_INSTALL_MANDIR}/man1 understudy $<TARGET_FILE:understudy> manual)
  find_program(LOWDOWN lowdown)
endif()
if(LOWDOWN)
  add_page_from_docs(understudy.toml 5 configuration "the configuration of Understudy")
  add_page_from_docs(understudy-tutorial 7 tutorial "protect a file server on three machines")
  add_page_from_docs(understudy-fleet 7 fleet "run many groups on machines that heal them")
  add_page_from_docs(understudy-file-shares 7 file-shares "run Samba or NFS-Ganesha in a group")
  add_page_from_docs(understudy-namespace 7 namespace "serve one share from many groups")
  add_page_from_docs(understudy-operations 7 operating "watch and maintain a cluster")
  add_page_from_docs(understudy-installing 7 installing "prepare hosts, route clients and size a cluster")
  add_page_from_docs(understudy-backups 7 backups "save and restore the files of a group")
  add_page_from_docs(understudy-far-copy 7 far-copy "outlive the loss of a site")
  add_page_from_docs(understudy-upgrading 7 upgrading "move a cluster to a new release")
  add_page_from_docs(understudy-recovery 7 recovery "repair a group that needs an operator")
endif()

# Only the package writes to /etc, since dpkg keeps an operator's changes.
install(FILES examples/understudy.toml DESTINATION /etc/understudy
        COMPONENT configuration EXCLUDE_FROM_ALL)
set(CPACK_INSTALL_CMAKE_PROJECTS "${PROJECT_BINARY_DIR};understudy;ALL;/"
                                 "${PROJECT_BINARY_DIR};understudy;configuration;/")
set(CPACK_GENERATOR DEB)
set(CPACK_SET_DESTDIR ON)
set(CPACK_INSTALL_PREFIX /usr)
set(CPACK_STRIP_FILES ON)
set(CPACK_PACKAGE_CONTACT "local build" CACHE STRING "Who answers for the package: Name <address>")
set(CPACK_PACKAGE_DESCRIPTION_SUMMARY "keeps a TCP server's connections through a machine's crash")
set(CPACK_DEBIAN_PACKAGE_DESCRIPTION
    "Runs an unchanged Linux TCP server on three machines, so that any one can\ndie while every client connection carries on.")
# Such as 0.7.0-1~debian13. Each release of the system needs other libraries, and a later one's
# package must count as newer.
cmake_host_system_information(RESULT system QUERY DISTRIB_ID)
cmake_host_system_information(RESULT system_release QUERY DISTRIB_VERSION_ID)
string(REGEX REPLACE "[^A-Za-z0-9.]" "" system "${system}${system_release}")
set(CPACK_DEBIAN_PACKAGE_RELEASE 1~${system})
set(CPACK_DEBIAN_FILE_NAME DEB-DEFAULT)
set(CPACK_DEBIAN_PACKAGE_SECTION net)
set(CPACK_DEBIAN_PACKAGE_SHLIBDEPS ON)
set(CPACK_DEBIAN_PACKAGE_DEPENDS "systemd | systemd-standalone-sysusers")
set(CPACK_DEBIAN_PACKAGE_RECOMMENDS "iproute2, nftables")
set(CPACK_DEBIAN_PACKAGE_SUGGESTS "keepalived, curl, fuse3")
set(CPACK_DEBIAN_PACKAGE_CONTROL_STRICT_PERMISSION ON)
file(GLOB CPACK_DEBIAN_PACKAGE_CONTROL_EXTRA debian/*)
include(CPack)
