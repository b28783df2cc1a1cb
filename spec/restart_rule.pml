/*
 * The rule of src/validator/consensus/restart_rule.cpp, checked over every schedule of restarts, lost disks and epochs.
 *
 * Validators 0 to 3 have a stake of 3 each. The newcomer joins in epoch 1, and starts at any time on an empty disk. Peers
 * answer it one at a time, so faults can fall between their answers. voting_rules.pml covers rounds and blocks; here the
 * chain moves whenever a quorum signs, and all validators change epoch together.
 *
 *   Safety    A validator that has forgotten a signature signs again only after a block was certified without it.
 *   Progress  Once the faults stop, every running member comes to sign. No step but a fault can be undone, so every run
 *             ends, and it is enough to check the last state of each.
 *
 * With BYZANTINE, validator 0 gives any answer, and only safety is checked. With STOPPED_PEER, validator 0 may stop for good.
 * The other names under "#if" each remove a rule.
 */
#ifndef NEWCOMER_STAKE
#define NEWCOMER_STAKE 3
#endif
#ifndef LOST_DISKS
#define LOST_DISKS 1
#endif
#define NEWCOMER 4
#define LAST_EPOCH 2

/* Sets of validators are bit masks. */
#define has(set, validator) ((set) >> (validator) & 1)
#define add(set, validator) set = set | 1 << (validator)
#define remove(set, validator) set = set & ~(1 << (validator))
#define get_stake(set) \
  (3 * (has(set, 0) + has(set, 1) + has(set, 2) + has(set, 3)) + (epoch > 0) * NEWCOMER_STAKE * has(set, NEWCOMER))
#define ALL 31
#define is_quorum_stake(stake) (3 * (stake) > 2 * get_stake(ALL))
#define is_quorum(set) is_quorum_stake(get_stake(set))

byte epoch, lost_disk_count;
byte running = ALL;
bool have_faults_stopped;
bool is_batch_sent, is_batch_final; /* the first of the newcomer's lane */

/* On disk. */
byte with_record = 15;
byte without_announcement; /* those that know that they have acknowledged none of the newcomer in this epoch */
byte with_certified_batch; /* those whose highest certified block has that batch */
bool is_record_provisional;

/* In memory. */
byte signing = 15;
byte absent_answers, stored_answers; /* to the newcomer */

/* For the properties alone: the signatures of this epoch. */
byte have_signed = 15, have_forgotten;

inline clear_memory(validator) {
  remove(signing, validator);
  absent_answers = (validator == NEWCOMER -> 0 : absent_answers);
  stored_answers = (validator == NEWCOMER -> 0 : stored_answers)
}

inline lose_disk(validator) {
  clear_memory(validator);
  lost_disk_count++;
  remove(with_record, validator);
  remove(with_certified_batch, validator);
#if defined(EMPTY_DISK_ANSWERS_ABSENT)
  add(without_announcement, validator);
#else
  remove(without_announcement, validator);
#endif
  is_record_provisional = is_record_provisional && validator != NEWCOMER;
  have_forgotten = have_forgotten | have_signed & 1 << validator
}

#if defined(NO_NEWCOMER_RULE)
#define may_be_new false
#elif defined(NEW_IN_FIRST_EPOCH_ONLY)
#define may_be_new (epoch == 1)
#else
#define may_be_new (epoch > 0)
#endif

#if defined(NEW_IN_ANY_EPOCH)
#define is_lane_empty(validator) true
#else
#define is_lane_empty(validator) !has(with_certified_batch, validator)
#endif

#if defined(LANE_OPENS_WITHOUT_RECORD)
#define is_lane_open true
#elif defined(LANE_OPENS_ON_PROVISIONAL_RECORD)
#define is_lane_open has(with_record, NEWCOMER)
#else
#define is_lane_open (has(with_record, NEWCOMER) && !is_record_provisional)
#endif

#if defined(HOLDERS_ARE_TRUSTED)
#define MAX_FAULTY_STAKE 0
#else
#define MAX_FAULTY_STAKE (get_stake(ALL) / 9 * 3)
#endif

#if defined(NO_ANNOUNCEMENT)
#define is_announced true
#elif defined(HOLDERS_MUST_BE_A_QUORUM)
#define is_announced is_quorum(stored_answers)
#else
#define is_announced (!is_quorum_stake(get_stake(ALL & ~stored_answers) + MAX_FAULTY_STAKE))
#endif

#if defined(SENT_BATCH_ENDS_ANNOUNCEMENTS)
#define is_newcomer (!is_batch_sent)
#else
#define is_newcomer (!is_batch_final)
#endif

#if defined(EMPTY_DISK_IS_TRUSTED)
#define may_resume(validator) true
#else
#define may_resume(validator) (has(with_record, validator) && is_quorum(with_record & running))
#endif

#if defined(BYZANTINE)
#define lies(validator) (validator == 0)
#else
#define lies(validator) false
#endif

#define is_asked(validator) (epoch > 0 && validator != NEWCOMER && !has(signing, NEWCOMER))

active [5] proctype run_validator() {
end:
  do
  :: d_step { !have_faults_stopped -> clear_memory(_pid) } /* a restart */
  :: d_step { !have_faults_stopped && lost_disk_count < LOST_DISKS -> lose_disk(_pid) }
#if defined(STOPPED_PEER)
  :: d_step { !have_faults_stopped && _pid == 0 -> clear_memory(_pid); remove(running, _pid) }
end_stopped:
     false
#endif
  :: d_step {
       is_asked(_pid) && is_newcomer && has(with_record, NEWCOMER) && has(without_announcement, _pid) ->
       remove(without_announcement, _pid)
     }
  :: d_step {
       is_asked(_pid) && may_be_new && !has(with_record, NEWCOMER) && !has(absent_answers, _pid) &&
       (has(without_announcement, _pid) && is_lane_empty(_pid) || lies(_pid)) ->
       add(absent_answers, _pid)
     }
  :: d_step {
       is_asked(_pid) && is_newcomer && !is_announced && !has(stored_answers, _pid) &&
       (!has(without_announcement, _pid) || lies(_pid)) ->
       add(stored_answers, _pid)
     }
  :: d_step {
       _pid == NEWCOMER && !has(with_record, _pid) && may_be_new && is_quorum(absent_answers | 1 << NEWCOMER) ->
       add(with_record, _pid);
       absent_answers = 0;
       is_record_provisional = true
     }
  :: d_step { /* a fresh block */
       is_quorum(signing) && (!has(with_record, _pid) || _pid == NEWCOMER && is_record_provisional) ->
       remove(have_forgotten, _pid);
       add(with_record, _pid);
       absent_answers = (_pid == NEWCOMER -> 0 : absent_answers);
       is_record_provisional = is_record_provisional && _pid != NEWCOMER
     }
  :: d_step { _pid == NEWCOMER && epoch > 0 && is_lane_open && !is_batch_sent -> is_batch_sent = true }
  :: d_step {
       is_batch_sent && !is_batch_final && is_quorum(signing) && has(signing & ~with_certified_batch, _pid) ->
       add(with_certified_batch, _pid);
       is_batch_final = is_quorum(with_certified_batch);
       stored_answers = (is_batch_final -> 0 : stored_answers)
     }
  :: d_step {
       !has(signing, _pid) && may_resume(_pid) &&
       (_pid != NEWCOMER || epoch > 0 && (!is_newcomer || is_announced)) ->
       assert(!has(have_forgotten, _pid));
       clear_memory(_pid);
       add(signing, _pid);
       add(have_signed, _pid);
       add(with_record, _pid)
     }
  od
}

active proctype run_chain() {
  do
  :: d_step {
       epoch < LAST_EPOCH && is_quorum(signing) ->
       epoch++;
#if !defined(ONE_ANNOUNCEMENT_FOR_ALL_EPOCHS)
       signing = signing & ~(is_newcomer << NEWCOMER);
#endif
       signing = signing & ~(is_record_provisional << NEWCOMER);
       with_record = with_record & ~(is_record_provisional << NEWCOMER);
       is_record_provisional = false;
       without_announcement = with_record;
       with_certified_batch = (is_batch_final -> ALL : 0);
       absent_answers = 0;
       stored_answers = 0;
       have_signed = signing;
       have_forgotten = 0
     }
#if !defined(BYZANTINE)
  :: d_step { !have_faults_stopped -> have_faults_stopped = true }
#endif
  :: timeout -> break
  od;
#if !defined(BYZANTINE)
  assert(signing == running)
#endif
}
