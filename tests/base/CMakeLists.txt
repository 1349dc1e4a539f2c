add_part_test(base us_base us_channel)
