// The way of commands and services to any node: one JSON request and one JSON reply over each link.
#pragma once

#include <functional>
#include <nlohmann/json.hpp>

#include "config/config.h"
#include "link/transport/link.h"

namespace understudy::fleet {

using Json = nlohmann::json;

inline constexpr Duration kAnswerTimeout = 1s;
// Two failures. The first is of a placed replica that has no address.
inline constexpr const char* kNotFound = "no machine that answers knows where it is";
inline constexpr const char* kNotAwaited = "its answer was not needed";

struct Question {
  const config::Node* node = nullptr;
  std::string group;  // Empty for a gateway or a machine.
  Json request;
};

struct Answer {
  Json reply;            // An object, or null after a failure.
  std::string failure;   // The link's, or the node's own "error".
  bool refused = false;  // Asking again will not help.

  explicit operator bool() const { return failure.empty(); }
};

// Sees each answer as it comes, one at a time. Once it returns true, no other is waited for.
using Suffices = std::function<bool(const Answer&)>;

// Asks side by side. Each node has `patience` from when it is dialled.
std::vector<Answer> ask_all(const link::Keys& keys, const std::vector<Question>& questions,
                            Duration patience = kAnswerTimeout, const Suffices& suffices = {});

inline Answer ask(const link::Keys& keys, const Question& question,
                  Duration patience = kAnswerTimeout) {
  return ask_all(keys, {question}, patience).front();
}

// The other end. What `answer` throws becomes the reply's "error". The link must not move.
void answer_requests(link::Link& caller, std::function<Json(const Json&)> answer);

// A member that is missing, null or of another type gives the default, since a node may run
// another version.
template <class Value>
Value field(const Json& object, const char* key, Value otherwise = {}) {
  const auto found = object.find(key);
  if (found == object.end() || (found->is_null() && !std::is_same_v<Value, Json>)) return otherwise;
  try {
    return found->get<Value>();
  } catch (const Json::exception&) {
    return otherwise;
  }
}

// Like field<Json>(), without the copy.
inline const Json& member(const Json& object, const std::string& key) {
  static const Json kNull;
  const auto found = object.find(key);
  return found == object.end() ? kNull : *found;
}

inline std::string text(const Json& object, const char* key) {
  return field<std::string>(object, key);
}

}  // namespace understudy::fleet
