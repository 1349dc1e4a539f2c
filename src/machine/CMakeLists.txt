add_part(machine us_fleet us_replica us_service)
