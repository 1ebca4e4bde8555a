# A group's followers do not settle

**Found by** simulation seeds 430092067 and 430027914, the two failures among 100,000 fresh seeds.

**How it shows.** Two minutes after the last fault, a group still has a follower that is not counted. Its record has reached version 626 or 1,162, which suggests that the planner repeats a change.

**Not fixed.** The cause is unknown, and only those seeds show it.
