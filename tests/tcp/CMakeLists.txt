add_part_test(tcp us_tcp BOTH_FAMILIES SHARDS 4)
