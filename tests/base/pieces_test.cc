#include "base/pieces.h"

#include <gtest/gtest.h>

#include <random>

namespace understudy {
namespace {

TEST(Pieces, AnyPartHoldsTheSameBytesAsAFlatCopy) {
  std::minstd_rand random(1);
  Pieces pieces;
  Bytes flat;
  for (int i = 0; i < 200; ++i) {
    Bytes bytes(random() % (1 << random() % 12));
    std::generate(bytes.begin(), bytes.end(), std::ref(random));
    append(flat, bytes);
    random() % 2 == 0 ? pieces.copy(bytes) : pieces.refer(SharedBytes(bytes));

    const size_t offset = random() % (flat.size() + 1);
    const size_t count = random() % (flat.size() + 1);
    Pieces part;
    part.add(pieces, offset, count);
    const ByteView expected = ByteView(flat).subspan(offset, std::min(count, flat.size() - offset));
    ASSERT_EQ(part.size(), expected.size());
    ASSERT_EQ(copy_of(part.joined()), copy_of(expected));
  }
}

TEST(Pieces, ALargeReferenceIsNeverCopied) {
  const SharedBytes payload(Bytes(Pieces::kLeastReference, 7));
  Pieces packet;
  packet.tail().push_back(1);
  packet.refer(payload);
  Pieces rest;
  rest.add(packet, 1);
  EXPECT_EQ(rest.joined().data(), payload.data());
}

}  // namespace
}  // namespace understudy
