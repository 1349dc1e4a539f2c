find_package(OpenSSL 3 REQUIRED)

add_part(link us_base OpenSSL::SSL FOLDERS transport)
