#include "config/ports.h"

#include <boost/algorithm/string.hpp>
#include <boost/lexical_cast/try_lexical_convert.hpp>

namespace understudy::config {
namespace {

constexpr size_t kMostDestinations = 4096;

// Zero if it is none.
uint16_t parse_port(const std::string& text) {
  int port = 0;
  const bool is_number = boost::conversion::try_lexical_convert(boost::trim_copy(text), port);
  return is_number && port > 0 && port <= UINT16_MAX ? port : 0;
}

std::optional<PortSet::Range> parse_range(const std::string& text) {
  if (boost::iequals(text, "all")) return PortSet::all().ranges.front();
  const size_t dash = text.find('-');
  const PortSet::Range range{parse_port(text.substr(0, dash)),
                             parse_port(dash == std::string::npos ? text : text.substr(dash + 1))};
  if (range.first == 0 || range.last < range.first) return {};
  return range;
}

PortSet::Range read_range(const Setting& item) {
  if (item.is_integer()) {
    const auto port = static_cast<uint16_t>(item.number(1, UINT16_MAX));
    return {port, port};
  }
  const std::string text = item.text();
  const std::optional<PortSet::Range> range = parse_range(text);
  if (!range) {
    item.fail("\"{}\" is not a port or a range of them: write ports = [445, \"40000-40100\"]",
              text);
  }
  return *range;
}

Ipv4 parse_mask(const std::string& length) {
  const uint16_t bits = parse_port(length);
  if (length == "0") return 0;
  if (bits == 0 || bits > 32) throw Error("\"/{}\" is not a prefix length from 0 to 32", length);
  return UINT32_MAX << (32 - bits);
}

Destinations::Range parse_destination(const std::string& text) {
  const size_t colon = text.rfind(':');
  const auto ports =
      colon == std::string::npos ? std::nullopt : parse_range(text.substr(colon + 1));
  if (!ports) throw Error("\"{}\" does not end in a port or a range of them", text);
  const std::string hosts = text.substr(0, colon);
  const size_t slash = hosts.find('/');
  const Ipv4 first = parse_address(hosts.substr(0, slash));
  const Ipv4 mask = slash == std::string::npos ? UINT32_MAX : parse_mask(hosts.substr(slash + 1));
  if ((first & ~mask) != 0) {
    throw Error("\"{}\" is neither one host nor a network, which would begin at {}", hosts,
                format_address(first & mask));
  }
  const Ipv4 last = first | ~mask;
  if (last >> 24 == 0 || first >> 24 == IN_LOOPBACKNET || first >= INADDR_UNSPEC_GROUP) {
    throw Error("\"{}\" names no other machine (the server's loopback is its own)", hosts);
  }
  return {first, last, *ports};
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

Destinations read_destinations(const Setting& setting) {
  Destinations destinations;
  for (const Setting& item : setting.is_list() ? setting.list() : std::vector{setting}) {
    const std::string text = item.text();
    try {
      destinations.ranges.push_back(parse_destination(text));
    } catch (const Error& error) {
      item.fail(R"({}: write outbound = ["10.0.0.5:389", "10.0.1.0/24:49152-65535"])",
                error.what());
    }
  }
  if (destinations.ranges.size() > kMostDestinations) {
    setting.fail("\"outbound\" has over {} entries: use networks and ranges of ports",
                 kMostDestinations);
  }
  return destinations;
}

}  // namespace understudy::config
