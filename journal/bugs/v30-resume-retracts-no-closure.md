# V30: `resume` did not retract a vote to delist or settle

**Found by** a model that read the code, and reproduced on real programs. The command succeeded, and both votes stayed open for their whole lifetime.

**Cause.** A vote for what is in force retracts rival votes, and only a pause counted as the rival of a resumption.

**Fix.** In version 3, a `resume` outside a pause retracts the voter's votes to close that market. One that is late for a pause must not, so [V20](v20-late-vote-fails-or-opens.md)'s list of late voters is also made while such votes are open.

**Tests.** `VoidVoteTest.ResumeRetractsVotesToDelistAndSettle`, whose version 2 case shows the old rule, and `GovernanceTest.AVoteToEndAPauseRetractsNoVoteToDelist`.

**Cost.** A listed member that means to retract votes twice.
