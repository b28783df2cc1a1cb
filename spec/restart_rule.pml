/*
 * The rules of src/validator/consensus/restart_rule.cpp and src/chain/execution/validator_selection.cpp, checked over every
 * schedule of restarts, stopped validators, lost disks and epochs.
 *
 * Five validators have equal bonds. The newcomer joins in epoch 1, and starts at any time on an empty disk. voting_rules.pml
 * covers rounds and blocks; here the chain moves whenever a quorum signs, and all validators change epoch together.
 *
 *   Safety    A validator that has forgotten a signature signs again only after a block was certified without it.
 *   Progress  Once the faults stop, every running validator comes to sign and has stake. No step but a fault can be undone,
 *             so every run ends, and it is enough to check the last state of each.
 *
 * One validator at a time may have lost its disk or stay down. With UNLIMITED_FAULTS any number may, and only safety is checked.
 * With BYZANTINE, validator 0 signs anything, and answers that it has a record and knows no certificate.
 * The other names under "#if" each remove a rule, and the search must then find this outcome:
 *
 *   STAKE_AT_ONCE                 halt     A newcomer has stake in its first epoch, as in protocol version 1
 *   STAKE_AFTER_ONE_EPOCH         halt     It gets stake in its second epoch, present or not
 *   REPORT_WITHOUT_RECORD         halt     It can be present without a safety record
 *   EMPTY_DISK_IS_TRUSTED         amnesia  A validator without a record signs during a halt
 *   NEWCOMER_IS_TRUSTED           amnesia  The same, for the newcomer alone
 *   ANSWERS_WITHOUT_RECORD_COUNT  amnesia  Peers without a record count toward the quorum of answers
 *   A_THIRD_OF_ANSWERS_SUFFICES   amnesia  Answers from over a third of stake end the inquiry
 */
#define NEWCOMER 4
#define LAST_SCHEDULED_EPOCH 3

/* Sets of validators are bit masks. */
#define has(set, validator) ((set) >> (validator) & 1)
#define add(set, validator) set = set | 1 << (validator)
#define remove(set, validator) set = set & ~(1 << (validator))
#define count(set) (has(set, 0) + has(set, 1) + has(set, 2) + has(set, 3) + has(set, 4))
#define is_quorum(set) (3 * count((set) & with_stake) > 2 * count(with_stake))

byte epoch;
byte with_stake = 15;
bool is_newcomer_present; /* a report of it has executed */

byte running = 15, signing = 15, with_record = 15;
byte informed = 31; /* those whose record covers the highest certificate of this epoch */

/* For the properties alone. */
byte have_signed = 15, have_forgotten, with_lost_disk;
bool have_faults_stopped;

#if defined(UNLIMITED_FAULTS)
#define is_tolerated(faulty) true
#else
#define is_tolerated(faulty) (count(faulty) <= 1)
#endif

#if defined(STAKE_AT_ONCE)
#define is_stake_due true
#elif defined(STAKE_AFTER_ONE_EPOCH)
#define is_stake_due (epoch > 0)
#else
#define is_stake_due is_newcomer_present
#endif

#if defined(REPORT_WITHOUT_RECORD)
#define may_report true
#else
#define may_report has(with_record, NEWCOMER)
#endif

#if defined(EMPTY_DISK_IS_TRUSTED)
#define trusted 31
#elif defined(NEWCOMER_IS_TRUSTED)
#define trusted (with_record | 1 << NEWCOMER)
#else
#define trusted with_record
#endif

#if defined(BYZANTINE)
#define liars 1
#else
#define liars 0
#endif

#if defined(ANSWERS_WITHOUT_RECORD_COUNT)
#define stale_answers ((running & ~informed | liars) & ~(1 << _pid))
#else
#define stale_answers (running & with_record & ~informed | liars)
#endif

#if defined(A_THIRD_OF_ANSWERS_SUFFICES)
#define are_enough_answers(set) (3 * count((set) & with_stake) > count(with_stake))
#else
#define are_enough_answers(set) is_quorum(set)
#endif

active [5] proctype run_validator() {
end_lying:
  !has(liars, _pid);
end:
  do
  :: d_step { !have_faults_stopped -> remove(running, _pid); remove(signing, _pid) }
  :: d_step { !have_faults_stopped -> add(running, _pid) }
  :: d_step {
       !have_faults_stopped && has(with_record & ~running, _pid) && is_tolerated(with_lost_disk | 1 << _pid) ->
       remove(with_record, _pid);
       remove(informed, _pid);
       add(with_lost_disk, _pid);
       have_forgotten = have_forgotten | have_signed & 1 << _pid
     }
  :: d_step { /* a certificate that this validator misses */
       !have_faults_stopped && is_quorum(signing & ~(1 << _pid)) -> informed = signing & ~(1 << _pid)
     }
  :: d_step { /* an old block passes for a fresh one, because no answer names the highest certificate */
       has(running & ~with_record, _pid) && are_enough_answers(stale_answers) -> add(with_record, _pid)
     }
  :: d_step { /* a fresh block */
       has(running & ~with_record, _pid) && is_quorum(signing) && (_pid != NEWCOMER || epoch > 0) ->
       add(with_record, _pid);
       add(informed, _pid);
       remove(with_lost_disk, _pid);
       remove(have_forgotten, _pid)
     }
  :: d_step {
       has(running & trusted & ~signing, _pid) && is_quorum(running & trusted) ->
       assert(!has(have_forgotten, _pid));
       add(signing, _pid);
       add(have_signed, _pid)
     }
  :: d_step {
       _pid == NEWCOMER && epoch > 0 && has(running, _pid) && may_report && is_quorum(signing) && !is_newcomer_present ->
       is_newcomer_present = true
     }
  od
}

active proctype run_chain() {
  do
  :: d_step {
       is_quorum(signing) && (epoch < LAST_SCHEDULED_EPOCH || is_stake_due && !has(with_stake, NEWCOMER)) ->
       with_stake = with_stake | is_stake_due << NEWCOMER;
       epoch++
     }
#if !defined(UNLIMITED_FAULTS)
  :: d_step { !have_faults_stopped && is_tolerated(with_lost_disk | ~running) -> have_faults_stopped = true }
#endif
  :: timeout -> break
  od;
  bool has_recovered = is_quorum(signing) && (signing & with_stake) == running;
  assert(has_recovered)
}
