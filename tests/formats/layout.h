// Describes what base/codec.h makes of a type, without its names.
#pragma once

#include <fmt/format.h>

#include "base/codec.h"
#include "base/time.h"

namespace understudy {

template <class T>
std::string layout_of(uint32_t version = kLatestVersion);

namespace layout_detail {

template <class T>
concept HasFields = requires(T& object, Writer& writer) {
  object.fields(writer);
};

// Stands in for a Writer.
struct Archive {
  template <class... Values>
  void operator()(const Values&...) {
    (add(std::type_identity<Values>()), ...);
  }

  template <class T>
  void add(std::type_identity<T>) {
    members.push_back(layout_of<T>(version));
  }
  template <uint32_t N, class T>
  void add(std::type_identity<Since<N, T>>) {
    if (version >= N) add(std::type_identity<T>());
  }

  uint32_t version;
  std::vector<std::string> members;
};

// Only the types of its members are looked at, so it is never constructed.
template <class T>
union Blank {
  Blank() {}   // NOLINT(modernize-use-equals-default)
  ~Blank() {}  // NOLINT(modernize-use-equals-default)
  T value;
};

template <class T>
std::string members_of(uint32_t version) {
  Archive archive{.version = version, .members = {}};
  Blank<T> blank;
  if constexpr (requires { blank.value.fields(archive); }) {
    blank.value.fields(archive);
  } else if constexpr (std::is_aggregate_v<T>) {
    boost::pfr::for_each_field(blank.value, [&](const auto& member) { archive(member); });
  } else {
    return "custom";  // Its `fields` takes only a Writer.
  }
  return fmt::format("{{{}}}", fmt::join(archive.members, " "));
}

// A later alternative has a `kSince`, and is sent to no earlier version.
template <class Choice>
void add_choice(std::vector<std::string>& choices, uint32_t version) {
  if constexpr (requires { Choice::kSince; }) {
    if (version < Choice::kSince) return;
  }
  choices.push_back(layout_of<Choice>(version));
}

template <class... Choices>
std::string choices_of(std::type_identity<std::variant<Choices...>>, uint32_t version) {
  std::vector<std::string> choices;
  (add_choice<Choices>(choices, version), ...);
  return fmt::format("({})", fmt::join(choices, " | "));
}

}  // namespace layout_detail

template <class T>
std::string layout_of(uint32_t version) {
  using namespace codec_detail;
  if constexpr (std::is_enum_v<T>) {
    return layout_of<std::underlying_type_t<T>>(version);
  } else if constexpr (std::is_integral_v<T>) {
    return fmt::format("{}{}", std::is_signed_v<T> ? 'i' : 'u',
                       std::numeric_limits<T>::digits + std::is_signed_v<T>);
  } else if constexpr (kIsA<T, std::chrono::duration>) {
    return std::is_same_v<T, Duration> ? "ns"
                                       : fmt::format("{}/{}s", T::period::num, T::period::den);
  } else if constexpr (std::is_same_v<T, std::string> || std::is_same_v<T, Bytes> ||
                       std::is_same_v<T, ByteView> || std::is_same_v<T, SharedBytes> ||
                       std::is_same_v<T, Pieces>) {
    return "bytes";
  } else if constexpr (kIsA<T, std::optional>) {
    return layout_of<typename T::value_type>(version) + "?";
  } else if constexpr (kIsA<T, std::variant>) {
    return layout_detail::choices_of(std::type_identity<T>(), version);
  } else if constexpr (kIsA<T, std::pair>) {
    return fmt::format("{{{} {}}}", layout_of<std::remove_const_t<typename T::first_type>>(version),
                       layout_of<typename T::second_type>(version));
  } else if constexpr (kIsArray<T>) {
    return fmt::format("{}*{}", layout_of<typename T::value_type>(version), std::tuple_size_v<T>);
  } else if constexpr (Container<T> && !layout_detail::HasFields<T>) {
    return fmt::format("[{}]", layout_of<typename T::value_type>(version));
  } else {
    return layout_detail::members_of<T>(version);
  }
}

}  // namespace understudy
