# Further arguments are the model's bounds and switches.
function(reckon_add_model_test model name expected_outcome)
  add_test(NAME spec_${model}_${name}
           COMMAND ${CMAKE_CURRENT_SOURCE_DIR}/check-model.sh ${expected_outcome}
                   ${CMAKE_CURRENT_SOURCE_DIR}/${model}.pml ${ARGN})
  set_tests_properties(spec_${model}_${name} PROPERTIES LABELS spec)
endfunction()

# Checks that Spin finds a violation without each of the rules given as further arguments.
function(reckon_add_rule_tests model bounds)
  foreach(rule IN LISTS ARGN)
    string(TOLOWER without_${rule} name)
    reckon_add_model_test(${model} ${name} violated ${bounds} WITHOUT_${rule})
  endforeach()
endfunction()

set(two_elections MONITORS=3 ELECTIONS=2 RESTARTS=1 COLD_STARTS=1)
set(two_restarts MONITORS=3 ELECTIONS=1 RESTARTS=2 COLD_STARTS=1)
set(five_monitors MONITORS=5 ELECTIONS=1 RESTARTS=1 COLD_STARTS=0)
set(removal MONITORS=4 FIRST_MEMBERS=4 CHANGES=1 ELECTIONS=1 RESTARTS=1 COLD_STARTS=1)
foreach(bounds two_elections two_restarts five_monitors removal)
  reckon_add_model_test(monitor_recovery ${bounds} holds ${${bounds}})
endforeach()
reckon_add_rule_tests(monitor_recovery "${five_monitors}" INCARNATIONS)
reckon_add_rule_tests(monitor_recovery "${two_elections}" LEARNER_PHASE PROMISE_RECOVERY CATCH_UP
                      WITNESS_CHECK WITNESS_FENCE EPOCH_SKIP COMMIT_BEFORE_VOTING)

reckon_add_model_test(monitor_membership from_three holds FIRST_MEMBERS=3 ENTRIES=4)
reckon_add_model_test(monitor_membership from_five holds FIRST_MEMBERS=5 ENTRIES=3)
reckon_add_rule_tests(monitor_membership "FIRST_MEMBERS=3;ENTRIES=3" SINGLE_CHANGE CHANGE_WITNESSES
                      EVERY_WITNESS)
set(lost_witnesses FIRST_MEMBERS=3 ENTRIES=4 WITH_LOST_WITNESSES)
reckon_add_model_test(monitor_membership lost_witnesses holds ${lost_witnesses})
reckon_add_rule_tests(monitor_membership "${lost_witnesses}" GROWTH_CHECK)

reckon_add_model_test(cold_start_history current_rules holds ENTRIES=6)
reckon_add_rule_tests(cold_start_history ENTRIES=6 HISTORY_CHECK CLUSTER_ID ADDRESS_CHECK
                      WITNESSES_AFTER_LOSS)

reckon_add_model_test(witness_quorum current_rules holds)
reckon_add_model_test(witness_quorum absent_rack violated WITH_ABSENT_RACK)
reckon_add_model_test(witness_quorum absent_rack_and_two_rack_activations holds WITH_ABSENT_RACK
                      WITH_TWO_RACK_ACTIVATIONS)
reckon_add_rule_tests(witness_quorum "" MEMBER_WITNESSES RETURN_CONFIRMATION UNAPPLIED_MAPS
                      ACTIVATION_CONFIRMATION)
reckon_add_model_test(witness_quorum shared_hosts holds WITH_SHARED_HOSTS)
reckon_add_rule_tests(witness_quorum WITH_SHARED_HOSTS WITNESS_HOSTS MOVE_CONFIRMATION)
reckon_add_model_test(witness_quorum count_change holds WITH_COUNT_CHANGE)
reckon_add_rule_tests(witness_quorum WITH_COUNT_CHANGE FORMER_COUNT)

set(two_replicas NODES=3 FAULTY_NODES=3 REPLICAS=2 MAP_CHANGES=2 ATTEMPTS=2 WRITES=1 RESTARTS=1
                 DISK_FAULTS=1 BACKUPS=0)
set(three_replicas NODES=4 FAULTY_NODES=4 REPLICAS=3 MAP_CHANGES=2 ATTEMPTS=1 WRITES=1 RESTARTS=2
                   DISK_FAULTS=2 BACKUPS=0)
set(restored_backup NODES=3 FAULTY_NODES=1 REPLICAS=2 MAP_CHANGES=2 ATTEMPTS=2 WRITES=2 RESTARTS=2
                    DISK_FAULTS=1 BACKUPS=1)
set(count_change NODES=2 FAULTY_NODES=2 REPLICAS=2 MAP_CHANGES=3 COUNT_CHANGES=2 ATTEMPTS=2 WRITES=1
                 RESTARTS=1 DISK_FAULTS=0 BACKUPS=0)
foreach(bounds two_replicas three_replicas count_change)
  reckon_add_model_test(peering ${bounds} holds ${${bounds}})
endforeach()
reckon_add_rule_tests(peering "${two_replicas}" LEASE_WAIT SEAL_ON_SKIPPED_EPOCH PENDING_CHECK
                      UNDECIDED_KEYS SEAL_CHECK_IN_APPEND BOOT_CHECK_IN_SEAL
                      BOOT_CHECK_IN_CONFIRMATION STAGED_KEY_CHECK MEMBERSHIP_CHECK_IN_READ)
reckon_add_rule_tests(peering "${restored_backup}" STATE_CHECK ACTIVATION_CHECK)
reckon_add_rule_tests(peering "${count_change}" COUNT_CHECK_IN_SWAP)

reckon_add_model_test(replica_count current_rules holds)
reckon_add_rule_tests(replica_count "" HISTORY_BEFORE_RELEASE TARGET_CONFIRMATION MEMBER_CHECK
                      COPY_CHECK TARGET_CHECK_AT_COMMIT)

reckon_add_model_test(pg_reset current_rules holds)
reckon_add_rule_tests(pg_reset "" CHECK_AT_COMMIT VERSION_JUMP PURGE_FLOOR RETURN_CHECK RECORD_GUARD)

set(shard_collection WRITES=2 ACTIVATIONS=2 INDEX_FAULTS=1 DELAYS=1 DISPUTES=1)
set(shard_release MOVES=2 ACTIVATIONS=2 INDEX_FAULTS=1)
set(shard_power_loss MOVES=2 RESTARTS=1 DELAYS=1)
set(shard_cold_start MOVES=2 COLD_STARTS=1 OTHER_CHANGES=1)
set(shard_read WRITES=2 MOVES=1 DISK_FAULTS=1 WITH_READ)
set(shard_reused_version MOVES=1 DELAYS=1 WITH_FOREIGN_SHARD)
set(shard_placement STORES=5 MOVING_SLOTS=2 MOVES=2)
set(shard_gap MOVES=1 GAPS=1 DELAYS=1 COLD_STARTS=1)
foreach(bounds collection release power_loss cold_start read reused_version placement gap)
  reckon_add_model_test(shards ${bounds} holds ${shard_${bounds}})
endforeach()
reckon_add_rule_tests(shards "${shard_collection}" EVERY_ACKNOWLEDGEMENT SYNC_OF_DUPLICATE CONDITION
                      SEQUENCE_IN_CONDITION SKIPPING_DISPUTED VOTE_BEFORE_ENCODING ROW_PER_VERSION
                      KEEPING_CURRENT_VERSION HISTORY_IN_VOTE PEER_IN_VOTE)
reckon_add_rule_tests(shards ACTIVATIONS=2 WATERMARK_IN_VOTE)
reckon_add_rule_tests(shards "${shard_release}" DIGEST_MATCH HISTORY_IN_VERIFICATION
                      PEER_IN_VERIFICATION NO_PENDING_LOCATOR LOCATOR_IN_OWN_ACTIVATION
                      ACTIVATION_IN_SWAP VERSION_IN_SWAP TABLE_BEFORE_RELEASE)
reckon_add_rule_tests(shards "${shard_power_loss}" SYNC_BEFORE_DIGEST TABLE_BEFORE_LOCATOR DROP_FENCE
                      FRESH_TABLE)
reckon_add_rule_tests(shards "${shard_cold_start}" CONFIRMED_TABLE CONFIRMED_RELEASE)
reckon_add_rule_tests(shards "${shard_read}" HASH_IN_REPAIR HASH_IN_READ READING_KEY_AGAIN
                      READING_TABLE_AGAIN)
reckon_add_rule_tests(shards "${shard_reused_version}" HASH_IN_ACKNOWLEDGEMENT HASH_IN_ERASE
                      HASH_IN_DIGEST)
reckon_add_rule_tests(shards "${shard_placement}" ONE_SLOT_PER_HOST RACK_LIMIT
                      FORMER_HOLDERS_IN_RACK_LIMIT)
reckon_add_rule_tests(shards "${shard_gap}" RECORDING_GAP RESOLVING_SWAP)

set(no_node_fault MAP_CHANGES=0 RESTARTS=0 OLD_DISKS=0 FAULTY_NODE_MASK=0)
set(one_node_fault MAP_CHANGES=1 RESTARTS=1 OLD_DISKS=1)
set(two_writes ${no_node_fault} COLD_STARTS=0 ATTEMPTS=2 WRITES=2)
set(node_fault ${one_node_fault} FAULTY_NODE_MASK=3 COLD_STARTS=0 ATTEMPTS=2 WRITES=1)
set(cold_start ${no_node_fault} COLD_STARTS=1 ATTEMPTS=2 WRITES=1)
set(two_cold_starts ${no_node_fault} COLD_STARTS=2 ATTEMPTS=1 WRITES=1)
set(both_faults ${one_node_fault} FAULTY_NODE_MASK=2 COLD_STARTS=1 ATTEMPTS=1 WRITES=1)
foreach(bounds two_writes node_fault cold_start two_cold_starts both_faults)
  reckon_add_model_test(split ${bounds} holds ${${bounds}})
endforeach()
reckon_add_rule_tests(split "${two_writes};WITH_BLOCKED_PGS" PARENT_SEAL CHILD_MEMBERSHIP_CHECK
                      LEASE_WAIT PENDING_INHERITANCE SIBLING_ENTRY_CHECK SPLIT_BEFORE_STAGE
                      RANGE_CHECK_IN_VOTE)
reckon_add_rule_tests(split "${node_fault};WITH_BLOCKED_PGS" SEAL_ON_SKIPPED_EPOCH SPLIT_AFTER_SKIP
                      STAGE_INHERITANCE SPLIT_BEFORE_SEAL RETIRED_SWAP_CHECK)
reckon_add_rule_tests(split "${cold_start};WITH_BLOCKED_PGS" RETIRED_PARENT_CHECK
                      ACTIVATION_CONFIRMATION)
reckon_add_rule_tests(split "${both_faults};WITH_BLOCKED_PGS" MAP_CHECK_IN_SEAL
                      ABSENT_CHILD_RETENTION)
reckon_add_rule_tests(split "${cold_start}" LIMIT_CONFIRMATION)
reckon_add_model_test(split cursor_in_jump violated ${two_cold_starts} WITH_CURSOR_IN_JUMP)
reckon_add_model_test(split parent_freeze_alone violated ${cold_start} WITH_PARENT_FREEZE
                      WITHOUT_RETIRED_PARENT_CHECK)
