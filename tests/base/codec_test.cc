#include "base/codec.h"

#include <gtest/gtest.h>

#include <map>

#include "runtime/channel/entry.h"
#include "runtime/channel/protocol.h"

namespace understudy {
namespace {

struct Nothing {
  bool operator==(const Nothing&) const = default;
};

struct Sample {
  int64_t signed_number = 0;
  std::optional<Duration> wait;
  std::map<std::string, std::vector<uint16_t>> lists;
  std::variant<Nothing, Position> choice;
  std::array<int8_t, 2> pair{};

  bool operator==(const Sample&) const = default;
};

Sample sample() {
  return {INT64_MIN, 5ms, {{"a", {1, 65535}}, {"b", {}}}, Position{3, UINT64_MAX}, {-128, 127}};
}

TEST(Codec, RoundTrips) {
  EXPECT_EQ(decode<Sample>(encode(sample())), sample());
  EXPECT_EQ(decode<Sample>(encode(Sample{})), Sample{});
}

TEST(Codec, KeepsItsStoredForm) {
  const runtime::Entry entry{1ns, 64ns, {runtime::Signal{1}}, bytes_of("x")};
  EXPECT_EQ(encode(entry), (Bytes{2, 0x80, 1, 1, 2, 2, 1, 'x'}));
}

TEST(Codec, BorrowsViewsFromTheInput) {
  const Bytes encoded = encode(runtime::Entry{.network = bytes_of("abc")});
  const auto entry = decode<runtime::Entry>(encoded);
  EXPECT_EQ(text_of(entry.network), "abc");
  EXPECT_EQ(&entry.network.back(), &encoded.back());
}

TEST(Codec, RefusesEveryTruncation) {
  const Bytes whole = encode(sample());
  for (size_t size = 0; size < whole.size(); ++size) {
    EXPECT_THROW(decode<Sample>(ByteView(whole).first(size)), DecodeError);
  }
}

TEST(Codec, RefusesNumbersAndLengthsOutOfRange) {
  EXPECT_THROW(decode<uint8_t>(encode(256U)), DecodeError);
  EXPECT_THROW(decode<Bytes>(encode(UINT64_MAX)), DecodeError);
  EXPECT_THROW(decode<runtime::Command>(encode(200U)), DecodeError);
}

TEST(Codec, LargeRunsTravelAsAttachmentsWhereThereIsAList) {
  const SharedBytes large(Bytes(kLeastAttachment, 1));
  const SharedBytes small(Bytes(kLeastAttachment - 1, 2));
  Pieces gathered;
  gathered.copy(Bytes{3});
  gathered.refer(small);
  const std::pair<std::vector<SharedBytes>, Pieces> sent{{small, large}, gathered};

  Bytes bytes;
  std::vector<Pieces> attached;
  Writer{bytes, &attached}(sent);
  ASSERT_EQ(attached.size(), 2);
  std::vector<SharedBytes> arrived{attached[0].joined(), attached[1].joined()};
  using Received = std::pair<std::vector<SharedBytes>, SharedBytes>;
  const auto received = decode<Received>(bytes, arrived);
  EXPECT_EQ(received.first.at(1).data(), large.data());
  EXPECT_EQ(encode(received), encode(sent));
  EXPECT_EQ(encode(decode<Received>(encode(sent))), encode(sent));

  EXPECT_THROW(decode<Received>(bytes), DecodeError);
  EXPECT_THROW(decode<Received>(bytes, std::vector{large, small}), DecodeError);
  arrived.push_back(large);
  EXPECT_THROW(decode<Received>(bytes, arrived), DecodeError);
}

TEST(Codec, ALaterMemberIsUnknownToEarlierVersions) {
  struct Before {
    uint32_t first = 0;
    std::string last;
  };
  struct After {
    uint32_t first = 0;
    Since<6, uint64_t> added;
    std::string last;
  };
  const std::vector<After> sent = {{1, {300}, "z"}};
  EXPECT_EQ(encode(sent, 5), encode(std::vector<Before>{{1, "z"}}));
  EXPECT_EQ(encode(sent, 6), encode(sent));
  for (const uint32_t version : {5, 6, 7}) {
    const After heard = decode<std::vector<After>>(encode(sent, version), {}, version).at(0);
    EXPECT_EQ(heard.added.value, version == 5 ? 0 : 300);
    EXPECT_EQ(heard.last, "z");
  }
  EXPECT_THROW(decode<After>(encode(sent[0], 6), {}, 5), DecodeError);
}

}  // namespace
}  // namespace understudy
