add_part_test(tcp us_tcp SHARDS 4)
