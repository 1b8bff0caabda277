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

set(two_replicas NODES=3 FAULTY_NODES=3 REPLICAS=2 MAP_CHANGES=2 ATTEMPTS=2 WRITES=1 RESTARTS=1
                 DISK_FAULTS=1 BACKUPS=0)
set(three_replicas NODES=4 FAULTY_NODES=4 REPLICAS=3 MAP_CHANGES=2 ATTEMPTS=1 WRITES=1 RESTARTS=2
                   DISK_FAULTS=2 BACKUPS=0)
set(restored_backup NODES=3 FAULTY_NODES=1 REPLICAS=2 MAP_CHANGES=2 ATTEMPTS=2 WRITES=2 RESTARTS=2
                    DISK_FAULTS=1 BACKUPS=1)
foreach(bounds two_replicas three_replicas)
  reckon_add_model_test(peering ${bounds} holds ${${bounds}})
endforeach()
reckon_add_rule_tests(peering "${two_replicas}" LEASE_WAIT SEAL_ON_SKIPPED_EPOCH PENDING_CHECK
                      UNDECIDED_KEYS SEAL_CHECK_IN_APPEND BOOT_CHECK_IN_SEAL
                      BOOT_CHECK_IN_CONFIRMATION STAGED_KEY_CHECK MEMBERSHIP_CHECK_IN_READ)
reckon_add_rule_tests(peering "${restored_backup}" STATE_CHECK ACTIVATION_CHECK)
