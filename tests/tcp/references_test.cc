// Large input and output are held by reference, which must neither show nor pin memory for long.
#include "tcp/messages.h"
#include "tests/tcp/story.h"

namespace understudy::tcp {
namespace {

using References = Story;

// Returns the entry's memory, for as long as `streams` refers to it.
std::weak_ptr<Bytes> apply_data(Streams& streams, StreamId id, Offset at, ByteView bytes) {
  const auto entry = std::make_shared<Bytes>(encode(Event{id, event::Data{at, bytes}}));
  streams.apply({entry, *entry});
  return entry;
}

TEST_F(References, InputStaysInItsEntryUntilItIsRead) {
  connect();
  const auto entry = apply_data(streams, id, 0, Bytes(5000, 'a'));
  EXPECT_EQ(streams.discard(id, 4999), 4999);
  EXPECT_FALSE(entry.expired());
  EXPECT_EQ(read(), "a");
  EXPECT_TRUE(entry.expired());
}

TEST_F(References, UnreadInputIsCopiedOutOnceTheLogHasMovedOnAndNoCheckpointShowsIt) {
  connect();
  const auto entry = apply_data(streams, id, 0, Bytes(5000, 'a'));
  streams.discard(id, 4990);
  const Bytes checkpoint = encode(streams);
  for (int entries = 0; entries < 3000; ++entries) streams.apply({});
  EXPECT_TRUE(entry.expired());
  EXPECT_EQ(encode(streams), checkpoint);
  EXPECT_EQ(read(), "aaaaaaaaaa");
}

TEST_F(References, InputAroundAHoleComesOutInOrder) {
  connect();
  for (const Offset piece : {0, 2, 3, 1, 4}) {
    apply_data(streams, id, piece * 2000, Bytes(2000, 'a' + piece));
  }
  const std::string all = read();
  ASSERT_EQ(all.size(), 10'000);
  for (size_t at = 0; at < all.size(); ++at) ASSERT_EQ(all[at], 'a' + at / 2000);
}

TEST_F(References, PacketsPointAtTheOneCopyOfALargeWrite) {
  connect();
  streams.write(id, Bytes(8000, 'a'));
  const Actions actions = streams.take_actions();
  ASSERT_EQ(actions.outputs.size(), 1);
  EXPECT_LT(actions.encoded.size(), 16);
  stack().apply_actions(actions, now);
  Pieces packets;
  stack().transmit([&](Route) { return &packets; }, now);
  std::vector<const uint8_t*> pieces;
  packets.for_each([&](ByteView piece) { pieces.push_back(piece.data()); });
  EXPECT_THAT(pieces, testing::ElementsAre(testing::_, actions.outputs.front().data()));
}

}  // namespace
}  // namespace understudy::tcp
