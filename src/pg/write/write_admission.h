#pragma once

#include "pg/write/replicator.h"
#include "pg/write/submission.h"

namespace reckon {

// The checks by which a primary refuses a mutation without appending an entry.
class WriteAdmission {
 public:
  WriteAdmission(const ActivationContext& context, Replicator& replicator)
      : context_(context), node_(context.node), replicator_(replicator) {}

  // Checks the sender's right, the request's age, and the clocks and rules that it depends on.
  Result<void> check_request(const Submission& submission) const;
  // Checks the pool's quota and the members' disks.
  Result<void> check_space(const Mutation& mutation) const;
  // For a mutation that will be applied as `sequence`.
  Result<void> admit_tombstone(const Submission& submission, Sequence sequence);

 private:
  const ActivationContext& context_;
  PgContext& node_;
  Replicator& replicator_;
  // The unpurged tombstones that added a row while a member was full.
  std::vector<Sequence> reserve_tombstones_;
};

}  // namespace reckon
