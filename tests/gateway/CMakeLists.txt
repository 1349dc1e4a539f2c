add_part_test(gateway us_gateway BOTH_FAMILIES)
