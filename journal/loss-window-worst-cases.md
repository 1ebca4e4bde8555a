# The loss window through a crash or a move

## Problem
The budget needs up to 4.2 s of a link that has fallen to 1/16 of the load, and the minimum budget 3.1 s at 0.5 MB/s. [Five bugs](bugs/crash-or-move-during-bandwidth-fall.md) spent more than the rest of the 5 s on pauses and duplicates.
The simulation had not seen them, because any later fault in the home region exempted a write, as did any fault between two hosts of the two regions.
