# The layers of the coordinator

**Problem.** `Coordinator` had 567 methods in 130 files. Any of them could read and write any field, and every planned feature edits that package.

| Option | Result |
|---|---|
| Cut by file | Fails. Recovery and planning need 44 and 79 of each other's names |
| Cut by declaration, in the order of the call graph | Works, since that graph is almost layered. Chosen |
| Also give each package a narrow interface now | Not done at once: it would rewrite code that the next features replace. Each feature narrows the package that it changes |
| Cut `Engine` and `Store` in the same way | Rejected. Only two clusters of 463 and 124 lines could leave `Engine` without exporting over 40 names each |

The order is `clusterstate`, `allocation`, `deletion`, `lossreport`, `recovery`, `planner`, `commands`, and the coordinator itself. `depguard` refuses an import of a later layer. An added import from `deletion` of `lossreport`, which compiles, failed the linter.

**Check.** A program moved the declarations, and 203 lines were repaired afterwards. The simulation's traces of seeds 1 to 30 are identical before and after: 17,900 lines with the same checksum.

**Cost.** The split fixes only the direction of imports. It exports 785 names, 68 of them only for tests. An exported name can hide a promoted method and still compile, so four were renamed.

The 814 mutations were one file, in which any two changes conflicted. They are now one file for each package.
