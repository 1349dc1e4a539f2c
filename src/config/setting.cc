#include "config/setting.h"

#include <algorithm>
#include <boost/algorithm/string.hpp>
#include <boost/lexical_cast/try_lexical_convert.hpp>
#include <charconv>
#include <map>

#include "base/process.h"
#include "config/suggest.h"

namespace understudy::config {
namespace {

constexpr size_t kLongestName = 63;
constexpr uint64_t kLargestSize = uint64_t{1} << 60;
constexpr uint64_t kLinkLocal = 0xfe80 >> 6;
constexpr Ipv4 kFirstMulticast = 0xe000'0000;

using Units = std::map<std::string, uint64_t>;

const Units kMillisecondsIn = {
    {"s", 1000}, {"m", 60'000}, {"min", 60'000}, {"h", 3'600'000}, {"d", 86'400'000}};
const Units kBytesIn = {{"", 1},
                        {"b", 1},
                        {"kib", kKiB},
                        {"mib", kMiB},
                        {"gib", kGiB},
                        {"tib", kKiB* kGiB},
                        {"kb", 1'000},
                        {"mb", 1'000'000},
                        {"gb", 1'000'000'000},
                        {"tb", 1'000'000'000'000}};

std::optional<uint64_t> parse_quantity(const std::string& text, const Units& units) {
  double count = 0;
  const char* end = text.data() + text.size();
  const auto parsed = std::from_chars(text.data(), end, count, std::chars_format::fixed);
  const auto unit =
      units.find(boost::to_lower_copy(boost::trim_copy(std::string(parsed.ptr, end))));
  if (parsed.ec != std::errc() || unit == units.end()) return std::nullopt;
  const double total = count * static_cast<double>(unit->second);
  if (!(total >= 0 && total <= static_cast<double>(kLargestSize))) return std::nullopt;
  return static_cast<uint64_t>(total);
}

}  // namespace

Setting Setting::for_group(const std::string& group) const {
  Setting copy = *this;
  copy.group_ = group;
  return copy;
}

Setting Setting::child(std::string_view key, const toml::node& node) const {
  Setting result(*file_, std::string(key), node);
  result.group_ = group_;
  return result;
}

std::string Setting::text() const {
  if (!node_->is_string()) fail("\"{}\" needs a string in quotes here", key_);
  std::string value = node_->as_string()->get();
  if (value.find('\0') != std::string::npos) fail("\"{}\" cannot hold a NUL character", key_);
  if (group_) boost::replace_all(value, "{group}", *group_);
  return value;
}

std::string Setting::name() const {
  std::string value = text();
  const auto plain = [](unsigned char letter) { return letter < 0x80 && std::isalnum(letter); };
  const auto allowed = [&](char letter) { return plain(letter) || std::strchr("._-", letter); };
  if (value.empty() || value.size() > kLongestName || !plain(value[0]) ||
      !std::all_of(value.begin(), value.end(), allowed)) {
    fail(
        "\"{}\" is not a usable name: start with a letter or digit, and use up to {} letters, "
        "digits, '.', '-' and '_'",
        value, kLongestName);
  }
  return value;
}

std::string Setting::path() const {
  const std::string value = text();
  if (value.empty()) fail("\"{}\" needs a path, and this one is empty", key_);
  if (value[0] == '~') fail("\"~\" is not expanded in \"{}\": write the whole path", value);
  std::string result = (file_->parent_path() / value).lexically_normal();
  if (result.size() > 1 && result.back() == '/') result.pop_back();
  return result;
}

// Templates often put quotes around numbers.
std::optional<int64_t> Setting::integer() const {
  if (!node_->is_string()) return node_->value_exact<int64_t>();
  int64_t value = 0;
  if (!boost::conversion::try_lexical_convert(text(), value)) return std::nullopt;
  return value;
}

uint64_t Setting::number(uint64_t least, uint64_t most) const {
  const int64_t value = integer().value_or(-1);
  if (std::cmp_less(value, least) || std::cmp_greater(value, most)) {
    fail("\"{}\" must be a whole number from {} to {}", key_, least, most);
  }
  return value;
}

std::optional<uint64_t> parse_size(const std::string& text) {
  return parse_quantity(text, kBytesIn);
}

uint64_t Setting::size(uint64_t least) const {
  std::optional<uint64_t> bytes;
  if (is_integer()) bytes = number(0, kLargestSize);
  if (node_->is_string()) bytes = parse_size(text());
  if (!bytes) fail("\"{}\" must be a size such as \"512MiB\" or \"2GiB\"", key_);
  if (*bytes < least) {
    fail("\"{}\" is {} bytes, and must be at least \"{}MiB\"", key_, *bytes, least / kMiB);
  }
  return *bytes;
}

uint64_t Setting::rate() const {
  constexpr uint64_t kLeast = 1'000'000;
  const std::string value = node_->is_string() ? boost::trim_copy(text()) : "";
  // A small "b" may mean bits.
  const std::optional<uint64_t> bytes =
      value.ends_with("B/s") ? parse_size(value.substr(0, value.rfind('/'))) : std::nullopt;
  if (!bytes || *bytes < kLeast) {
    fail("\"{}\" must be bytes a second, from \"1MB/s\" up, such as \"200MB/s\"", key_);
  }
  return *bytes;
}

std::optional<std::chrono::seconds> parse_duration(const std::string& text) {
  if (boost::trim_copy(text).ends_with('M')) return std::nullopt;  // That may mean months.
  const uint64_t ms = parse_quantity(text, kMillisecondsIn).value_or(0);
  if (ms < kMillisecondsIn.at("s") || ms > 365 * kMillisecondsIn.at("d")) return std::nullopt;
  return std::chrono::ceil<std::chrono::seconds>(std::chrono::milliseconds(ms));
}

Duration Setting::duration() const {
  const auto seconds = node_->is_string() ? parse_duration(text()) : std::nullopt;
  if (!seconds) {
    fail("\"{}\" must be a time from \"1s\" to \"365d\", such as \"30m\" or \"12h\"", key_);
  }
  return *seconds;
}

Duration Setting::duration_or_never() const {
  const std::string value = node_->is_string() ? text() : "";
  if (value == "never") return Duration::max();
  if (!parse_duration(value)) {
    fail("\"{}\" must be \"never\", or a time from \"1s\" to \"365d\", such as \"270s\"", key_);
  }
  return duration();
}

template <class Parser>
auto Setting::parse_with(Parser parser) const {
  const std::string value = text();
  try {
    return parser(value);
  } catch (const Error& error) {
    fail("{}", error.what());
  }
}

bool Setting::flag() const {
  if (!node_->is_boolean()) fail("\"{}\" must be true or false, without quotes", key_);
  return node_->as_boolean()->get();
}

int Setting::signal() const {
  return parse_with(parse_signal);
}

void Setting::check_unicast(const IpAddress& address) const {
  if (!address.is_unicast() ||
      (address.is_v4() ? address.v4() >= kFirstMulticast : address.high() >> 54 == kLinkLocal)) {
    fail("{} is not the address of one host: write the address that others reach it by",
         address.text());
  }
}

IpAddress Setting::address() const {
  const IpAddress value = parse_with(IpAddress::parse);
  check_unicast(value);
  return value;
}

Endpoint Setting::endpoint() const {
  const Endpoint value = parse_with(parse_endpoint);
  if (key_ != "metrics") check_unicast(value.address);
  return value;
}

std::vector<Setting> Setting::list() const {
  if (is_table()) fail("write [[{0}]], with two brackets, since there can be several", key_);
  if (!node_->is_array()) fail("\"{0}\" must be a list, as in {0} = [\"...\", \"...\"]", key_);
  std::vector<Setting> elements;
  for (const toml::node& element : *node_->as_array()) elements.push_back(child(key_, element));
  return elements;
}

const toml::table& Setting::table() const {
  if (!is_table()) fail("\"{}\" needs a table of settings here", key_);
  return *node_->as_table();
}

std::vector<Setting> Setting::members() const {
  std::vector<Setting> result;
  for (const auto& [key, node] : table()) result.push_back(child(key.str(), node));
  return result;
}

void Setting::allow_only(const std::vector<std::string_view>& keys) const {
  for (const Setting& member : members()) {
    if (std::find(keys.begin(), keys.end(), member.key_) != keys.end()) continue;
    if (member.key_ == "key_file") member.fail("\"key_file\" must come before the first table");
    member.fail("unknown setting \"{}\" in {}; {}", member.key_, key_, suggest(member.key_, keys));
  }
}

std::optional<Setting> Setting::find(std::string_view key) const {
  const toml::node* node = table().get(key);
  if (node == nullptr) return std::nullopt;
  return child(key, *node);
}

Setting Setting::require(std::string_view key, std::string_view example) const {
  const std::optional<Setting> found = find(key);
  if (!found) fail("{} has no \"{}\": add {}", key_, key, example);
  return *found;
}

}  // namespace understudy::config
