add_part(runtime us_channel us_volume sodium)
