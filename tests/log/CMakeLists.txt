add_part_test(log us_log simulated_world SHARDS 12)
