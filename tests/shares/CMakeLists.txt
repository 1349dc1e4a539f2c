add_part_test(shares us_shares)
