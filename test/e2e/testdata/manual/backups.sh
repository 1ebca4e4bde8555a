epochvol volume create db --size 64MiB --region east
head -c 4M /dev/urandom >image.raw
nbdcopy image.raw "$(epochvol volume uri db)?tls-certificates=$CERTIFICATES"
# An earlier snapshot had the name tuesday.
epochvol snapshot create db tuesday
epochvol snapshot delete db tuesday --yes
epochvol snapshot create db monday
# The changes are new data, zeros over old data, and a resize.
head -c 8k /dev/urandom >image.raw
truncate --size 1M image.raw
nbdcopy image.raw "$(epochvol volume uri db)?tls-certificates=$CERTIFICATES"
epochvol volume resize db --size 100MiB
epochvol snapshot create db tuesday
