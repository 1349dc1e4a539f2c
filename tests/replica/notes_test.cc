#include <gtest/gtest.h>

#include "replica/commit/reporter.h"
#include "replica/group/messages.h"

namespace understudy::replica {
namespace {

// As a later release would write it.
template <class Note>
Bytes with_tail(const Note& note) {
  return encode(std::pair(note, std::string("a later member")));
}

TEST(Notes, AReplicaThatWentBackKeepsItsClaims) {
  StoredNote note;
  note.group = 7;
  note.claims.resize(2);
  log::Recovered recovered;
  recovered.promise.group = note.group;
  recovered.note = with_tail(note);
  EXPECT_EQ(encode(stored_note(recovered)), encode(note));
}

TEST(Notes, MayBeLongerThanThisReleaseKnowsButNotShorter) {
  CheckpointNote note = founding_note(7);
  note.epochs = {{1, 2}};
  note.origin = {1, {1, 2}};
  EXPECT_EQ(encode(decode_note<CheckpointNote>(with_tail(note))), encode(note));
  Bytes cut = encode(note);
  cut.resize(cut.size() - 2 - encode(note.haste).size());  // Into the members of 0.6.0.
  EXPECT_THROW(decode_note<CheckpointNote>(cut), DecodeError);
}

}  // namespace
}  // namespace understudy::replica
