add_part_test(link us_link TIMED)
