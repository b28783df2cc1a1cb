/*
 * The rule of src/validator/consensus/restart_rule.cpp, checked over every schedule of restarts, lost disks and epochs.
 *
 * Validators 0 to 3 have a stake of 3 each. The newcomer joins in epoch 1, and starts at any time on an empty disk. Peers
 * answer it one at a time, so faults can fall between their answers. voting_rules.pml covers rounds and blocks; here the
 * chain moves whenever a quorum signs, and all validators change epoch together.
 *
 *   Safety    A validator that has forgotten a signature signs again only after a block was certified without it.
 *   Progress  Once the faults stop, every member comes to sign. No step but a fault can be undone, so every run ends,
 *             and it is enough to check the last state of each.
 *
 * With BYZANTINE, validator 0 gives any answer, and only safety is checked. The other names under "#if" each remove a rule.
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
#define is_quorum(set) (3 * get_stake(set) > 2 * get_stake(ALL))

byte epoch, lost_disk_count;
bool have_faults_stopped;

/* On disk. */
byte with_record = 15;
byte without_announcement; /* those that know that they have acknowledged none of the newcomer in this epoch */
bool is_record_unannounced;

/* In memory. */
byte signing = 15, with_fresh_block;
byte absent_answers, stored_answers; /* to the newcomer */

/* For the properties alone. */
byte have_signed = 15, have_forgotten;

inline clear_memory(validator) {
  remove(signing, validator);
  remove(with_fresh_block, validator);
  absent_answers = (validator == NEWCOMER -> 0 : absent_answers);
  stored_answers = (validator == NEWCOMER -> 0 : stored_answers)
}

inline lose_disk(validator) {
  clear_memory(validator);
  lost_disk_count++;
  remove(with_record, validator);
#if defined(EMPTY_DISK_ANSWERS_ABSENT)
  add(without_announcement, validator);
#else
  remove(without_announcement, validator);
#endif
  is_record_unannounced = is_record_unannounced && validator != NEWCOMER;
  have_forgotten = have_forgotten | have_signed & 1 << validator
}

#if defined(NO_NEWCOMER_RULE)
#define may_be_new false
#elif defined(NEW_IN_ANY_EPOCH)
#define may_be_new (epoch > 0)
#else
#define may_be_new (epoch == 1)
#endif

#if defined(NO_ANNOUNCEMENT)
#define is_announced true
#else
#define is_announced (has(with_record, NEWCOMER) && !is_record_unannounced || is_quorum(stored_answers))
#endif

#if defined(EMPTY_DISK_IS_TRUSTED)
#define may_resume_in_halt(validator) true
#else
#define may_resume_in_halt(validator) (has(with_record, validator) && is_quorum(with_record))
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
  :: d_step { is_asked(_pid) && is_record_unannounced && has(without_announcement, _pid) -> remove(without_announcement, _pid) }
  :: d_step {
       is_asked(_pid) && may_be_new && !has(with_record, NEWCOMER) &&
       !has(absent_answers, _pid) && (has(without_announcement, _pid) || lies(_pid)) ->
       add(absent_answers, _pid)
     }
  :: d_step {
       is_asked(_pid) && !is_announced && !has(stored_answers, _pid) && (!has(without_announcement, _pid) || lies(_pid)) ->
       add(stored_answers, _pid)
     }
  :: d_step {
       _pid == NEWCOMER && !has(with_record, _pid) &&
       (has(with_fresh_block, _pid) && epoch > 0 || may_be_new && is_quorum(absent_answers | 1 << NEWCOMER)) ->
       have_forgotten = have_forgotten & ~(with_fresh_block & 1 << _pid);
       add(with_record, _pid);
       absent_answers = 0;
       is_record_unannounced = true
     }
  :: d_step { is_quorum(signing) && !has(signing | with_fresh_block, _pid) -> add(with_fresh_block, _pid) }
  :: d_step {
       !has(signing, _pid) && (has(with_fresh_block, _pid) || may_resume_in_halt(_pid)) &&
       (_pid != NEWCOMER || has(with_record, _pid) && is_announced) ->
       have_forgotten = have_forgotten & ~(with_fresh_block & 1 << _pid);
       assert(!has(have_forgotten, _pid));
       clear_memory(_pid);
       add(signing, _pid);
       add(have_signed, _pid);
       add(with_record, _pid);
       is_record_unannounced = is_record_unannounced && _pid != NEWCOMER
     }
  od
}

/* After its first epoch, a newcomer without a record counts as one more lost disk. */
#define misses_first_epoch (epoch == 1 && (!has(with_record, NEWCOMER) || is_record_unannounced))

active proctype run_chain() {
  do
  :: d_step {
       epoch < LAST_EPOCH && is_quorum(signing) && !(misses_first_epoch && lost_disk_count == LOST_DISKS) ->
       lost_disk_count = lost_disk_count + misses_first_epoch;
       epoch++;
       with_record = with_record & ~(is_record_unannounced << NEWCOMER);
       is_record_unannounced = false;
       without_announcement = with_record;
       absent_answers = 0;
       stored_answers = 0
     }
#if !defined(BYZANTINE)
  :: d_step { !have_faults_stopped -> have_faults_stopped = true }
#endif
  :: timeout -> break
  od;
#if !defined(BYZANTINE)
  assert(signing == ALL)
#endif
}
