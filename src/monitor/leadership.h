#pragma once

#include "monitor/admin/cluster_admin_service.h"
#include "monitor/admin/feature_level_service.h"
#include "monitor/admin/gateway_service.h"
#include "monitor/admin/membership_service.h"
#include "monitor/admin/node_admin_service.h"
#include "monitor/admin/pg_reset_service.h"
#include "monitor/admin/status_service.h"
#include "monitor/liveness/registration_service.h"
#include "monitor/pg_records/pg_record_service.h"
#include "monitor/pools/autoscaler.h"
#include "monitor/pools/pool_admin_service.h"
#include "monitor/pools/pool_converter.h"
#include "monitor/pools/pool_splitter.h"
#include "monitor/slots/slot_service.h"

namespace reckon {

// Everything that a monitor has only while it leads. It is destroyed, with its unfinished requests,
// when the leadership ends, so no decision made under one ballot is proposed under another.
struct Leadership {
  explicit Leadership(const MonitorContext& context)
      : edits(context),
        confirmer(context, edits),
        returns(context, edits, confirmer),
        commits(context),
        leases(context.options.lease_duration, context.scheduler.get_time()),
        liveness(context, edits, leases),
        registration(context, edits, leases, liveness),
        pg_records(context, leases, confirmer, returns),
        slots(context, confirmer, returns),
        changes(context, edits, confirmer),
        pool_admin(context, changes),
        pool_deleter(context, edits, confirmer, changes, leases, liveness),
        pool_converter(context, edits, confirmer, liveness),
        splitter(context, edits, confirmer, returns, liveness),
        autoscaler(context, changes, liveness, splitter),
        pg_resets(context, changes),
        status(context, liveness, returns, commits, pool_deleter, pool_admin.get_quotas(), splitter,
               autoscaler),
        node_admin(context, changes, liveness),
        cluster_admin(context, changes),
        feature_levels(context, changes),
        membership(context, edits, confirmer, changes),
        propagation(context, edits),
        gateways(context, changes, propagation) {}

  EditQueue edits;
  CommitConfirmer confirmer;
  ReturnConfirmer returns;
  CommitChecker commits;
  LeaseTable leases;
  LivenessService liveness;
  RegistrationService registration;
  PgRecordService pg_records;
  SlotService slots;
  ChangeExecutor changes;
  PoolAdminService pool_admin;
  PoolDeleter pool_deleter;
  PoolConverter pool_converter;
  PoolSplitter splitter;
  Autoscaler autoscaler;
  PgResetService pg_resets;
  StatusService status;
  NodeAdminService node_admin;
  ClusterAdminService cluster_admin;
  FeatureLevelService feature_levels;
  MembershipService membership;
  PropagationService propagation;
  GatewayService gateways;
  TaskScope requests;
};

}  // namespace reckon
