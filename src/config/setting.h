// Typed access to TOML values, with errors that name the file and the line.
#pragma once

#include <toml++/toml.h>

#include <optional>
#include <string>
#include <vector>

#include "base/error.h"
#include "base/files.h"
#include "base/ip_address.h"
#include "base/time.h"

namespace understudy::config {

// Such as "512MiB".
std::optional<uint64_t> parse_size(const std::string& text);
// From "1s" to "365d".
std::optional<std::chrono::seconds> parse_duration(const std::string& text);

class Setting {
 public:
  Setting(const Path& file, std::string key, const toml::node& node)
      : file_(&file), key_(std::move(key)), node_(&node) {}

  // The same value, with "{group}" in its strings standing for `group`.
  Setting for_group(const std::string& group) const;

  const std::string& key() const { return key_; }
  unsigned line() const { return node_->source().begin.line; }
  bool is_table() const { return node_->is_table(); }
  bool is_list() const { return node_->is_array(); }
  bool is_integer() const { return integer().has_value(); }

  std::string text() const;
  std::string name() const;
  // Absolute and normal. A relative one starts from the configuration file's folder.
  std::string path() const;
  uint64_t number(uint64_t least, uint64_t most) const;
  // A count of bytes, or a string such as "512MiB".
  uint64_t size(uint64_t least) const;
  // Bytes a second, from a string such as "200MB/s".
  uint64_t rate() const;
  // A string such as "12h", from a second to a year.
  Duration duration() const;
  // The same, or "never", which gives the greatest.
  Duration duration_or_never() const;
  bool flag() const;
  // A name such as "TERM".
  int signal() const;
  IpAddress address() const;
  Endpoint endpoint() const;
  std::vector<Setting> list() const;
  // Also takes one value for a list of it.
  std::vector<Setting> one_or_more() const { return is_list() ? list() : std::vector{*this}; }

  // The rest is for tables.
  std::vector<Setting> members() const;
  void allow_only(const std::vector<std::string_view>& keys) const;
  std::optional<Setting> find(std::string_view key) const;
  Setting require(std::string_view key, std::string_view example) const;

  template <class... Args>
  [[noreturn]] void fail(fmt::format_string<Args...> format, Args&&... args) const {
    throw Error("{}:{}: {}", file_->string(), line(),
                fmt::format(format, std::forward<Args>(args)...));
  }

 private:
  Setting child(std::string_view key, const toml::node& node) const;
  std::optional<int64_t> integer() const;
  const toml::table& table() const;
  template <class Parser>
  auto parse_with(Parser parser) const;
  void check_unicast(const IpAddress& address) const;

  const Path* file_;
  std::string key_;
  const toml::node* node_;
  std::optional<std::string> group_;
};

}  // namespace understudy::config
