// What the operator should know about the server, such as a call that is not supported.
#pragma once

#include <map>
#include <set>
#include <string>
#include <utility>
#include <vector>

namespace understudy::runtime {

// Each text is passed on once per start of the server, up to a limit for its kind. Notices are
// replicated state, so they must not mention anything local.
class Notices {
 public:
  void add(std::string_view kind, std::string text);
  std::vector<std::string> take_new() { return std::exchange(new_, {}); }
  void forget() { seen_.clear(); }

  void fields(auto& archive) { archive(seen_, new_); }

 private:
  std::map<std::string, std::set<std::string>> seen_;
  std::vector<std::string> new_;
};

}  // namespace understudy::runtime
