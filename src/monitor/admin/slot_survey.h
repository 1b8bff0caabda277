#pragma once

#include "monitor/admin/copy_survey.h"

namespace reckon {

using PgsByNode = std::map<NodeId, std::vector<PgId>>;

// Returns the primary of the latest activation of `record`, unless its store is not up.
std::optional<NodeId> find_up_primary(const ClusterMap& map, const PgRecord& record);

// Omits the pgs for which no active primary has answered.
Task<SurveySlotsRequest::Reply> query_primaries(const MonitorContext& context,
                                                const ClusterMap& map, PgsByNode pgs_by_primary);

// Leaves complete only the slots of `survey.slot_tables` that the primary has found intact.
//
// A primary that is not active, or lacks the history, finds none. That may last until a node is
// declared lost, so the holders of such a pg are compared with `survey.locators` instead: by
// their digests, or by their listings if those differ.
Task<void> survey_slots(const MonitorContext& context, CopySurvey& survey);

}  // namespace reckon
