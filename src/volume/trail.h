// Where a walk is in a tree, for messages. Clients decide how deep that is.
#pragma once

#include <climits>
#include <string>
#include <string_view>

namespace understudy::volume {

class Trail {
 public:
  void push(std::string_view name) { (path_ += '/') += name; }
  void pop() { path_.resize(path_.rfind('/')); }

  const std::string& whole() const { return path_; }
  // The middle of a very long path is left out.
  std::string shown() const {
    if (path_.size() <= kLongest) return path_.empty() ? "/" : path_;
    return path_.substr(0, path_.rfind('/', kLongest / 2)) + "/..." +
           path_.substr(path_.find('/', path_.size() - kLongest / 2));
  }
  // A copy that costs no more at any depth. It is shown alike, and so are its near relatives.
  Trail abridged() const {
    Trail copy;
    copy.path_ = path_.size() <= 2 * kLongest
                     ? path_
                     : path_.substr(0, kLongest) + path_.substr(path_.size() - kLongest);
    return copy;
  }

 private:
  static constexpr size_t kLongest = size_t{2} * PATH_MAX;

  std::string path_;
};

}  // namespace understudy::volume
