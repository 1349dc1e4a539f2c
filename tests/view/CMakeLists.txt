add_part_test(view us_view)
