add_part(log us_base FOLDERS protocol disk)
