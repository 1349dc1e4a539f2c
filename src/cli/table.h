// Text for a terminal.
#pragma once

#include <cstdint>
#include <string>
#include <vector>

namespace understudy::cli {

using Row = std::vector<std::string>;

// Aligns the columns, and makes each cell safe to print.
std::string format_table(const std::vector<Row>& rows, std::string_view indent = "");
// Such as "1.5 GiB".
std::string format_bytes(uint64_t bytes);

}  // namespace understudy::cli
