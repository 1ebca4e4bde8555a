# A volume with a failover report.
epochvol volume create db --size 1GiB --region east
epochvol local kill east
epochvol failover show db
epochvol local start east
