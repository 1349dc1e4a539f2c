add_part_test(machine us_machine)
