// How a node names itself to a replica, as in "g1 at 10.0.0.1:7400". A machine that was replaced
// may boot again under its successor's name, but its file has the old address.
#pragma once

#include <algorithm>
#include <boost/algorithm/string/split.hpp>
#include <span>
#include <string>
#include <vector>

#include "base/endpoint.h"

namespace understudy::link {

// A gateway that has moved gives all its addresses, since a replica's file may have any.
inline std::string name_at(std::string name, std::span<const Endpoint> addresses) {
  name += " at";
  for (const Endpoint address : addresses) name += " " + format_endpoint(address);
  return name;
}

inline bool is_name_at(const std::string& sender, const std::string& name, Endpoint address) {
  std::vector<std::string> words;
  boost::split(words, sender, [](char each) { return each == ' '; });
  return words.front() == name && std::ranges::count(words, format_endpoint(address)) > 0;
}

}  // namespace understudy::link
