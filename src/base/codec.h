// The one binary encoding, for messages, log entries and checkpoints.
//
// Integers, enums and durations are LEB128 (zigzag if signed). Strings and containers are a count
// and the elements. An optional is a flag and the value; a variant is an index and the value.
// A plain struct is its members in order. Any other class lists its state in
//   void fields(auto& archive) { archive(first_, second_); }
// A decoded ByteView borrows from the input. A member that its format gained later is a Since.
//
// SharedBytes and Pieces encode alike. Where there is a list for attachments, a large one leaves
// only its count in the bytes, and travels in that list without being copied.
#pragma once

#include <algorithm>
#include <array>
#include <boost/pfr/core.hpp>
#include <chrono>
#include <limits>
#include <optional>
#include <string>
#include <type_traits>
#include <variant>

#include "base/bytes.h"
#include "base/error.h"
#include "base/pieces.h"

namespace understudy {

class DecodeError : public Error {
 public:
  using Error::Error;
};

inline constexpr size_t kLeastAttachment = 4 * kKiB;

// A coder that is given no version of its format takes every member.
inline constexpr uint32_t kLatestVersion = UINT32_MAX;

// A member that a format has from version N on. In an earlier one it takes no bytes and is read as
// T{}, which must therefore mean what that version did.
template <uint32_t N, class T>
struct Since {
  T value{};

  void fields(auto& archive) {
    if (archive.version() >= N) archive(value);
  }
  bool operator==(const Since&) const = default;
};

namespace codec_detail {

template <class T, template <class...> class Template>
inline constexpr bool kIsA = false;
template <template <class...> class Template, class... Args>
inline constexpr bool kIsA<Template<Args...>, Template> = true;

template <class T>
inline constexpr bool kIsArray = false;
template <class T, size_t N>
inline constexpr bool kIsArray<std::array<T, N>> = true;

template <class T>
concept Container = requires(T container) {
  container.begin();
  container.size();
};

template <class T>
concept Map = Container<T> && requires {
  typename T::mapped_type;
};

}  // namespace codec_detail

// Hears of each run of bytes before it is coded, so that a long encoding need not stay in memory.
class CodingProgress {
 public:
  virtual ~CodingProgress() = default;
  // The coder will not look before `position` again. A writer's buffer may be shortened.
  virtual void reached(const uint8_t* position) = 0;
};

// Appends to a buffer.
class Writer {
 public:
  explicit Writer(Bytes& out, std::vector<Pieces>* attachments = nullptr,
                  uint32_t version = kLatestVersion)
      : out_(out), attachments_(attachments), version_(version) {}
  Writer(Bytes& out, CodingProgress& progress) : out_(out), progress_(&progress) {}

  template <class... Values>
  void operator()(const Values&... values) {
    (put(values), ...);
  }

  uint32_t version() const { return version_; }

 private:
  void put_number(uint64_t number) {
    for (; number >= 0x80; number >>= 7) out_.push_back(static_cast<uint8_t>(number | 0x80));
    out_.push_back(static_cast<uint8_t>(number));
  }

  template <class Run>
  bool attach(const Run& run) {
    if (attachments_ == nullptr || run.size() < kLeastAttachment) return false;
    attachments_->emplace_back(run);
    return true;
  }

  template <class T>
  void put(const T& value) {
    using namespace codec_detail;
    if constexpr (requires(T object) { object.fields(*this); }) {
      const_cast<T&>(value).fields(*this);
    } else if constexpr (std::is_enum_v<T>) {
      put(static_cast<std::underlying_type_t<T>>(value));
    } else if constexpr (std::is_unsigned_v<T>) {
      put_number(value);
    } else if constexpr (std::is_integral_v<T>) {
      const int64_t wide = value;  // NOLINT(bugprone-signed-char-misuse)
      put_number((static_cast<uint64_t>(wide) << 1) ^ static_cast<uint64_t>(wide >> 63));
    } else if constexpr (kIsA<T, std::chrono::duration>) {
      put(value.count());
    } else if constexpr (std::is_same_v<T, std::string>) {
      put(bytes_of(value));
    } else if constexpr (std::is_same_v<T, Bytes> || std::is_same_v<T, ByteView>) {
      if (progress_) progress_->reached(out_.data() + out_.size());
      put_number(value.size());
      append(out_, value);
    } else if constexpr (std::is_same_v<T, SharedBytes>) {
      put_number(value.size());
      if (!attach(value)) append(out_, value);
    } else if constexpr (std::is_same_v<T, Pieces>) {
      put_number(value.size());
      if (!attach(value)) value.for_each([this](ByteView piece) { append(out_, piece); });
    } else if constexpr (kIsA<T, std::optional>) {
      put(value.has_value());
      if (value) put(*value);
    } else if constexpr (kIsA<T, std::variant>) {
      put_number(value.index());
      std::visit([this](const auto& alternative) { this->put(alternative); }, value);
    } else if constexpr (kIsA<T, std::pair>) {
      (*this)(value.first, value.second);
    } else if constexpr (Container<T>) {
      if constexpr (!kIsArray<T>) put_number(value.size());
      for (const auto& element : value) put(element);
    } else if constexpr (!std::is_empty_v<T>) {
      boost::pfr::for_each_field(value, [this](const auto& field) { this->put(field); });
    }
  }

  Bytes& out_;
  std::vector<Pieces>* attachments_ = nullptr;
  CodingProgress* progress_ = nullptr;
  uint32_t version_ = kLatestVersion;
};

// Throws DecodeError on malformed input, and allocates no more elements than the input has bytes.
class Reader {
 public:
  explicit Reader(ByteView in, std::span<const SharedBytes> attachments = {},
                  uint32_t version = kLatestVersion)
      : in_(in), attachments_(attachments), version_(version) {}
  Reader(ByteView in, CodingProgress& progress) : in_(in), progress_(&progress) {}

  template <class... Values>
  void operator()(Values&... values) {
    (get(values), ...);
  }

  template <class T>
  T read() {
    T value{};
    get(value);
    return value;
  }

  bool empty() const { return in_.empty() && attachments_.empty(); }
  ByteView rest() const { return in_; }
  uint32_t version() const { return version_; }

 private:
  // Most numbers take one byte.
  uint64_t get_number(uint64_t most) {
    if (in_.empty() || in_[0] > std::min<uint64_t>(most, 0x7f)) return get_long_number(most);
    const uint8_t number = in_[0];
    in_ = in_.subspan(1);
    return number;
  }

  uint64_t get_long_number(uint64_t most) {
    uint64_t number = 0;
    for (size_t i = 0; i < in_.size() && i < 10; ++i) {
      number |= static_cast<uint64_t>(in_[i] & 0x7f) << (7 * i);
      if (in_[i] >= 0x80) continue;
      if (number > most) reject("a number is out of range");
      in_ = in_.subspan(i + 1);
      return number;
    }
    reject("a number is cut short");
  }

  // Kept apart, so that its callers stay small enough to be inlined.
  [[noreturn, gnu::noinline, gnu::cold]] static void reject(const char* why) {
    throw DecodeError("{}", why);
  }

  size_t get_count() {
    const uint64_t count = get_number(UINT64_MAX);
    if (count > in_.size()) reject("a length runs past the end");
    return count;
  }

  SharedBytes get_shared() {
    const uint64_t count = get_number(UINT64_MAX);
    if (count >= kLeastAttachment && !attachments_.empty()) {
      const SharedBytes& attachment = attachments_.front();
      if (attachment.size() != count) reject("an attachment has the wrong length");
      attachments_ = attachments_.subspan(1);
      return attachment;
    }
    if (count > in_.size()) reject("a length runs past the end");
    if (count == 0) return {};
    std::shared_ptr<uint8_t[]> copy = std::make_shared_for_overwrite<uint8_t[]>(count);
    const ByteView view(copy.get(), count);
    std::memcpy(copy.get(), in_.data(), count);
    in_ = in_.subspan(count);
    return {std::move(copy), view};
  }

  template <class Variant, size_t... Indices>
  void get_variant(Variant& value, std::index_sequence<Indices...>) {
    const uint64_t index = get_number(sizeof...(Indices) - 1);
    ((index == Indices ? get(value.template emplace<Indices>()) : void()), ...);
  }

  template <class T>
  void get_container(T& value) {
    value.clear();
    for (size_t left = get_count(); left > 0; --left) {
      if constexpr (codec_detail::Map<T>) {
        get(value[read<typename T::key_type>()]);
      } else {
        value.insert(value.end(), read<typename T::value_type>());
      }
    }
  }

  template <class T>
  void get(T& value) {
    using namespace codec_detail;
    if constexpr (requires { value.fields(*this); }) {
      value.fields(*this);
    } else if constexpr (std::is_enum_v<T>) {
      value = static_cast<T>(read<std::underlying_type_t<T>>());
    } else if constexpr (std::is_unsigned_v<T>) {
      value = static_cast<T>(get_number(std::numeric_limits<T>::max()));
    } else if constexpr (std::is_integral_v<T>) {
      const uint64_t zigzag = get_number(std::numeric_limits<std::make_unsigned_t<T>>::max());
      value = static_cast<T>((zigzag >> 1) ^ (0 - (zigzag & 1)));
    } else if constexpr (kIsA<T, std::chrono::duration>) {
      value = T(read<typename T::rep>());
    } else if constexpr (std::is_same_v<T, ByteView>) {
      if (progress_) progress_->reached(in_.data());
      const size_t count = get_count();
      value = in_.first(count);
      in_ = in_.subspan(count);
    } else if constexpr (std::is_same_v<T, std::string>) {
      value = text_of(read<ByteView>());
    } else if constexpr (std::is_same_v<T, Bytes>) {
      value = copy_of(read<ByteView>());
    } else if constexpr (std::is_same_v<T, SharedBytes> || std::is_same_v<T, Pieces>) {
      value = T(get_shared());
    } else if constexpr (kIsA<T, std::optional>) {
      value.reset();
      if (read<bool>()) value = read<typename T::value_type>();
    } else if constexpr (kIsA<T, std::variant>) {
      get_variant(value, std::make_index_sequence<std::variant_size_v<T>>());
    } else if constexpr (kIsA<T, std::pair>) {
      (*this)(value.first, value.second);
    } else if constexpr (kIsArray<T>) {
      for (auto& element : value) get(element);
    } else if constexpr (Container<T>) {
      get_container(value);
    } else if constexpr (!std::is_empty_v<T>) {
      boost::pfr::for_each_field(value, [this](auto& field) { this->get(field); });
    }
  }

  ByteView in_;
  std::span<const SharedBytes> attachments_;
  CodingProgress* progress_ = nullptr;
  uint32_t version_ = kLatestVersion;
};

template <class T>
Bytes encode(const T& value, uint32_t version = kLatestVersion) {
  Bytes out;
  Writer{out, nullptr, version}(value);
  return out;
}

// `encoded` ends with an empty run of bytes. This makes it say `size` instead, so that the bytes
// can follow from elsewhere.
inline void announce_last_field(Bytes& encoded, size_t size) {
  INVARIANT(encoded.back() == 0);
  encoded.pop_back();
  Writer{encoded}(size);
}

template <class T>
T decode(ByteView in, std::span<const SharedBytes> attachments = {},
         uint32_t version = kLatestVersion) {
  Reader reader(in, attachments, version);
  T value = reader.read<T>();
  if (!reader.empty()) throw DecodeError("bytes are left over");
  return value;
}

}  // namespace understudy
