/*
 * The voting rules of src/validator/consensus/safety_rules.cpp, checked for agreement over every schedule of ROUNDS rounds.
 *
 * Four validators have equal stake. BYZANTINE of them sign everything, so a quorum needs only QUORUM honest ones. The
 * adversary also leads every round and owns the network: an honest validator may act on any certificate that can be
 * assembled from the signatures made so far, or may never learn of it. Each round has up to two rival blocks.
 *
 * A vote or timeout depends only on certificates of earlier rounds, and each validator makes them in ascending rounds.
 * So every schedule is equivalent to one in which all validators make them round by round, and only those are searched.
 * Commit votes may come at any later time.
 *
 * Defining one of the names under "#if" weakens a rule, and the search must then find a fork.
 */
#define ROUNDS 4
#ifndef BYZANTINE
#define BYZANTINE 1
#endif
#define HONEST (4 - BYZANTINE)
#define QUORUM (3 - BYZANTINE)

/* Block 0 is the genesis block. Round r has blocks 2r - 1 and 2r. */
#define BLOCKS (2 * ROUNDS + 1)
#define get_round(block) (((block) + 1) / 2)
#define NONE 255

byte parent[BLOCKS] = NONE;
byte vote_count[BLOCKS];  /* capped at QUORUM */
byte commit_voters[BLOCKS];  /* a bit per validator */
byte locked_round[3], timeout_round[3];

byte round = 1;
bool has_voted[3];        /* voted_round == round */
byte reported[3] = NONE;  /* the lowest QC round that each validator has reported in a timeout of this round */
byte tc_qc_round = NONE;  /* the least highest QC round of any timeout certificate of the previous round */

#define has_qc(block) ((block) == 0 || vote_count[block] == QUORUM)
#define count_reports_up_to(qc_round) \
  ((reported[0] <= qc_round) + (reported[1] <= qc_round) + (reported[2] <= qc_round))
#define count_bits(bits) (((bits) & 1) + ((bits) >> 1 & 1) + ((bits) >> 2 & 1))
#define raise(variable, value) variable = ((value) > variable -> (value) : variable)

#if defined(HIGHEST_QC_IGNORED)
#define tc_allows(qc_round) (tc_qc_round != NONE)
#else
#define tc_allows(qc_round) (qc_round >= tc_qc_round)
#endif

#if defined(NO_TIMEOUT_GUARD)
#define timeouts_allow_commit(validator, qc_round) true
#elif defined(SAME_ROUND_TIMEOUT_GUARD)
#define timeouts_allow_commit(validator, qc_round) (qc_round != timeout_round[validator])
#else
#define timeouts_allow_commit(validator, qc_round) (qc_round > timeout_round[validator])
#endif

#if defined(ONE_QC_IS_FINAL)
#define get_finalized_by_qc(block) (block)
#elif defined(TWO_CHAIN_WITH_GAP)
#define get_finalized_by_qc(block) parent[block]
#else
#define get_finalized_by_qc(block) (get_round(parent[block]) + 1 == get_round(block) -> parent[block] : 0)
#endif

byte highest_final = 0;
hidden byte ancestor, lower, finalized;

/* Final blocks lie on one chain if each lies on one chain with the highest so far. */
inline finalize(final) {
  lower = (final < highest_final -> final : highest_final);
  raise(highest_final, final);
  ancestor = highest_final;
  do
  :: ancestor > lower -> ancestor = parent[ancestor]
  :: else -> break
  od;
  assert(ancestor == lower)
}

/* `block` extends `qc`. The second block of a round is used only once the first exists, which removes a symmetry. */
#define may_vote(validator, block, qc) \
  (has_qc(qc) && !has_qc(block) && (parent[block] == NONE || parent[block] == qc) && \
   ((block) % 2 == 1 || parent[block - 1] != NONE) && !has_voted[validator] && \
   (get_round(qc) + 1 == round || (get_round(qc) < round && tc_allows(get_round(qc)))))

inline vote(validator, block, qc) {
  parent[block] = qc;
  has_voted[validator] = true;
  raise(locked_round[validator], get_round(qc));
  vote_count[block]++;
  if
  :: has_qc(block) -> finalized = get_finalized_by_qc(block); finalize(finalized)
  :: else
  fi
}

/* A timeout of the last round enables nothing, so it is left out. */
#define may_time_out(validator, qc) \
  (round < ROUNDS && has_qc(qc) && get_round(qc) >= locked_round[validator] && get_round(qc) < reported[validator] && \
   (get_round(qc) + 1 == round || (get_round(qc) < round && tc_qc_round != NONE)))

inline time_out(validator, qc) {
#if !defined(VOTE_AFTER_TIMEOUT)
  has_voted[validator] = true;
#endif
  timeout_round[validator] = round;
  raise(locked_round[validator], get_round(qc));
  reported[validator] = get_round(qc)
}

/* A commit vote only restricts its signer, so one on a block that is already final is left out. */
#define may_commit_vote(validator, qc) \
  (qc > 0 && qc != highest_final && has_qc(qc) && timeouts_allow_commit(validator, get_round(qc)) && \
   (commit_voters[qc] >> validator & 1) == 0)

inline commit_vote(validator, qc) {
#if !defined(NO_LOCK_ON_COMMIT_VOTE)
  raise(locked_round[validator], get_round(qc));
#endif
  commit_voters[qc] = commit_voters[qc] | (1 << validator);
  if
  :: count_bits(commit_voters[qc]) == QUORUM -> commit_voters[qc] = 0; finalize(qc)
  :: else
  fi
}

/* Forgets a block that got no certificate, since nothing can refer to it. */
inline forget_if_uncertified(block) {
  if
  :: !has_qc(block) -> parent[block] = NONE; vote_count[block] = 0
  :: else
  fi
}

active proctype advance_round() {
end:
  do
  :: d_step {
       round < ROUNDS ->
       tc_qc_round = 0;
       do
       :: tc_qc_round < round && count_reports_up_to(tc_qc_round) < QUORUM -> tc_qc_round++
       :: else -> break
       od;
       tc_qc_round = (tc_qc_round < round -> tc_qc_round : NONE);
       forget_if_uncertified(2 * round - 1);
       forget_if_uncertified(2 * round);
       has_voted[0] = false; has_voted[1] = false; has_voted[2] = false;
       reported[0] = NONE; reported[1] = NONE; reported[2] = NONE;
       round++
     }
  od
}

#define SELF (_pid - 1)
#define ACT_ON(qc) \
  :: d_step { may_vote(SELF, 2 * round - 1, qc) -> vote(SELF, 2 * round - 1, qc) } \
  :: d_step { may_vote(SELF, 2 * round, qc) -> vote(SELF, 2 * round, qc) } \
  :: d_step { may_time_out(SELF, qc) -> time_out(SELF, qc) } \
  :: d_step { may_commit_vote(SELF, qc) -> commit_vote(SELF, qc) }

/* Each honest validator acts on the certificate of any block. */
active [HONEST] proctype act() {
end:
  do
  ACT_ON(0) ACT_ON(1) ACT_ON(2) ACT_ON(3) ACT_ON(4) ACT_ON(5) ACT_ON(6) ACT_ON(7) ACT_ON(8)
  od
}
