#include "config/ports.h"

#include <boost/algorithm/string.hpp>
#include <boost/lexical_cast/try_lexical_convert.hpp>

namespace understudy::config {
namespace {

// Zero if it is none.
uint16_t parse_port(const std::string& text) {
  int port = 0;
  const bool is_number = boost::conversion::try_lexical_convert(boost::trim_copy(text), port);
  return is_number && port > 0 && port <= UINT16_MAX ? port : 0;
}

PortSet::Range read_range(const Setting& item) {
  if (item.is_integer()) {
    const auto port = static_cast<uint16_t>(item.number(1, UINT16_MAX));
    return {port, port};
  }
  const std::string text = item.text();
  if (boost::iequals(text, "all")) return PortSet::all().ranges.front();
  const size_t dash = text.find('-');
  const PortSet::Range range{parse_port(text.substr(0, dash)),
                             parse_port(dash == std::string::npos ? text : text.substr(dash + 1))};
  if (range.first == 0 || range.last < range.first) {
    item.fail("\"{}\" is not a port or a range of them: write ports = [445, \"40000-40100\"]",
              text);
  }
  return range;
}

}  // namespace

PortSet read_ports(const Setting& setting) {
  PortSet ports;
  for (const Setting& item : setting.is_list() ? setting.list() : std::vector{setting}) {
    ports.ranges.push_back(read_range(item));
  }
  if (ports.ranges.empty()) setting.fail("\"ports\" is empty, so no client could connect");
  return ports;
}

}  // namespace understudy::config
