// The folder that an export writes, and what the operator is told of what it lacks.
#pragma once

#include "volume/stored.h"

namespace understudy::cli {

struct ExportForm {
  bool as_image = false;
  bool skip_damaged = false;
  bool accept_lost_attributes = false;
};

struct Selection {
  std::vector<std::string> paths;
  std::vector<std::string>
      missed;                  // Folders that the operator expects, and that are not among those.
  std::string earlier_losses;  // What the source lacks, if that is an image.
};

// All work happens in a folder whose name says so, and the result moves out of it only at the end.
// Unless the result is whole, or has its list of losses, that folder stays.
class Workplace {
 public:
  explicit Workplace(const Path& target);
  ~Workplace();

  Path scratch() const { return target_ / "export-incomplete"; }
  // After an exception it may be called again.
  volume::Copied write(volume::FileSystem& files, const Selection& selection,
                       const ExportForm& form, const volume::Follower& follower);

 private:
  enum class State : uint8_t { kWorking, kWritten, kFinished };

  Path tree() const { return scratch() / "tree"; }
  void list_losses(const std::string& losses) const;

  Path target_;
  Fd lock_;
  State state_ = State::kWorking;
};

// Throws if anything was lost that `form` does not accept.
void report_losses(const volume::Copied& copied, const ExportForm& form);
// The data folders, as the group knows them, the scratch files and rescued ones; or all of an
// image. A replica with an older list may have started the server, so `configured` may have folders
// that are left out.
Selection servers_paths(volume::FileSystem& files, const ExportForm& form, bool is_image,
                        const std::vector<std::string>& configured);

}  // namespace understudy::cli
