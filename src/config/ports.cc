#include "config/ports.h"

#include <boost/algorithm/string.hpp>
#include <boost/lexical_cast/try_lexical_convert.hpp>

namespace understudy::config {
namespace {

constexpr size_t kMostDestinations = 4096;

// Zero if it is none.
uint16_t parse_number(const std::string& text) {
  int port = 0;
  const bool is_number = boost::conversion::try_lexical_convert(boost::trim_copy(text), port);
  return is_number && port > 0 && port <= UINT16_MAX ? port : 0;
}

std::optional<PortSet::Range> parse_range(const std::string& text) {
  if (boost::iequals(text, "all")) return PortSet::all().ranges.front();
  const size_t dash = text.find('-');
  const PortSet::Range range{
      parse_number(text.substr(0, dash)),
      parse_number(dash == std::string::npos ? text : text.substr(dash + 1))};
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

// The bits in which a network's addresses differ.
IpAddress parse_host_bits(const std::string& length, int longest) {
  const int bits = parse_number(length);
  if ((bits == 0 && length != "0") || bits > longest) {
    throw Error("\"/{}\" is not a prefix length from 0 to {}", length, longest);
  }
  const auto ones = [](int count) {
    return count <= 0 ? 0 : UINT64_MAX >> std::max(64 - count, 0);
  };
  return IpAddress::of(ones(longest - bits - 64), ones(longest - bits));
}

Destinations::Range parse_destination(const std::string& text) {
  const size_t colon = text.rfind(':');
  const auto ports =
      colon == std::string::npos ? std::nullopt : parse_range(text.substr(colon + 1));
  if (!ports) throw Error("\"{}\" does not end in a port or a range of them", text);
  std::string hosts = text.substr(0, colon);
  // Otherwise the end of a bare IPv6 address could pass for a port.
  if (std::erase_if(hosts, boost::is_any_of("[]")) != (boost::contains(hosts, ":") ? 2 : 0)) {
    throw Error(
        "\"{}\" must have brackets around an IPv6 address, as in [2001:db8::5]:389, and only there",
        text);
  }
  const size_t slash = hosts.find('/');
  const IpAddress given = IpAddress::parse(hosts.substr(0, slash));
  const IpAddress bits = slash == std::string::npos
                             ? IpAddress()
                             : parse_host_bits(hosts.substr(slash + 1), given.is_v4() ? 32 : 128);
  const auto first = IpAddress::of(given.high() & ~bits.high(), given.low() & ~bits.low());
  const auto last = IpAddress::of(given.high() | bits.high(), given.low() | bits.low());
  if (first != given) {
    throw Error("\"{}\" is neither one host nor a network, which would begin at {}", hosts,
                first.text());
  }
  const bool names_none = first.is_v4() ? last.v4() >> 24 == 0 || first.v4() >= INADDR_UNSPEC_GROUP
                                        : last.is_any() || !(first.is_any() || first.is_unicast());
  if (names_none || first.is_loopback()) {
    throw Error("\"{}\" names no other machine (the server's loopback is its own)", hosts);
  }
  return {first, last, *ports};
}

}  // namespace

PortSet read_ports(const Setting& setting) {
  PortSet ports;
  for (const Setting& item : setting.one_or_more()) {
    ports.ranges.push_back(read_range(item));
  }
  if (ports.ranges.empty()) setting.fail("\"ports\" is empty, so no client could connect");
  return ports;
}

Destinations read_destinations(const Setting& setting, const DualAddress& own) {
  Destinations destinations;
  for (const Setting& item : setting.one_or_more()) {
    const std::string text = item.text();
    try {
      destinations.ranges.push_back(parse_destination(text));
    } catch (const Error& error) {
      item.fail(R"({}: write outbound = ["10.0.0.5:389", "10.0.1.0/24:49152-65535"])",
                error.what());
    }
    if (!own.facing(destinations.ranges.back().first)) {
      item.fail(R"("{}" is out of reach: add an address of its family to "virtual_address")", text);
    }
  }
  if (destinations.ranges.size() > kMostDestinations) {
    setting.fail("\"outbound\" has over {} entries: use networks and ranges of ports",
                 kMostDestinations);
  }
  return destinations;
}

}  // namespace understudy::config
