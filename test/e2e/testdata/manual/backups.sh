epochvol volume create db --size 64MiB --region east
head -c 4M /dev/urandom >image.raw
nbdcopy image.raw "$(epochvol volume uri db)?tls-certificates=$CERTIFICATES"
