add_part(log us_base FOLDERS protocol disk)
target_link_libraries(us_log PUBLIC uring)
