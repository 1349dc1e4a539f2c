#include "replica/process/seal_file.h"

#include <fcntl.h>
#include <sys/mman.h>

#include "base/hash.h"
#include "base/report.h"
#include "replica/commit/reporter.h"

namespace understudy::replica {

struct SealFile::Record {
  log::Store::Mark mark;
  log::Incarnation incarnation = 0;  // Zero: no seal.
  Epoch epoch = 0;
  uint64_t keeper = 0;
  uint64_t checksum = 0;

  uint64_t sum() const {
    return hash_of({reinterpret_cast<const uint8_t*>(this), offsetof(Record, checksum)});
  }
};

SealFile::SealFile() {
  const char* folder = std::getenv("RUNTIME_DIRECTORY");
  if (folder == nullptr) return;
  const Path path = Path(folder) / "seal";
  try {
    const Fd file = open_file(path, O_RDWR | O_CREAT);
    must(::fallocate(file.get(), 0, 0, sizeof(Record)), "cannot write {}", path.string());
    void* mapped =
        ::mmap(nullptr, sizeof(Record), PROT_READ | PROT_WRITE, MAP_SHARED, file.get(), 0);
    must(mapped == MAP_FAILED ? -1 : 0, "cannot map {}", path.string());
    record_ = static_cast<Record*>(mapped);
  } catch (const SystemError& error) {
    report_warning("{}, so a restart after a kill will need every gateway", error.what());
  }
}

SealFile::~SealFile() {
  if (record_) ::munmap(record_, sizeof(Record));
}

log::Recovered SealFile::restore(log::Recovered recovered, const log::Store::Mark& found) const {
  if (!record_ || record_->incarnation == 0 || record_->checksum != record_->sum() ||
      !found.covers(record_->mark)) {
    return recovered;
  }
  StoredNote note = stored_note(recovered);
  note.group = recovered.promise.group;
  note.memo.seal = {record_->incarnation, record_->epoch, static_cast<Slot>(record_->keeper)};
  recovered.note = encode(note);
  return recovered;
}

void SealFile::write(const std::optional<log::Seal>& seal, const log::Store::Mark& mark) {
  if (!record_) return;
  const auto [incarnation, epoch, keeper] = seal.value_or(log::Seal{});
  *record_ = {mark, incarnation, epoch, keeper};
  record_->checksum = record_->sum();
}

}  // namespace understudy::replica
