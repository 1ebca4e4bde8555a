epochvol volume create db-1 --size 1GiB --region east
head -c 1M /dev/urandom >image.raw
