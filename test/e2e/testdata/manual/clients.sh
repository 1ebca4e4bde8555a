epochvol volume create db-1 --size 1GiB --region east
