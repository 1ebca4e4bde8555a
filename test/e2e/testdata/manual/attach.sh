export EPOCHVOL_ATTACHMENT_DIR=$WORK_DIRECTORY/host
epochvol volume create db --size 1GiB --region east
start_server '^Serving' attachment serve
