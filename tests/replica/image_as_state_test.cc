#include <gmock/gmock.h>

#include "base/temporary_folder.h"
#include "replica/process/state_version.h"
#include "volume/image.h"

namespace understudy::replica {
namespace {

TEST(StateStamps, AnImageIsNotTakenForAnOldStateFolder) {
  const TemporaryFolder image;
  volume::create(volume::volume_of_image(image.path()), {}, 0, {});
  EXPECT_THAT([&] { refuse_old_state(image.path()); },
              testing::ThrowsMessage<Error>(testing::HasSubstr("init --image")));
}

}  // namespace
}  // namespace understudy::replica
