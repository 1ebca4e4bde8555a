# Functions that build a container image of one layer from Debian packages.
umask 022

# Usage: unpack_packages ROOT_DIRECTORY PACKAGE...
unpack_packages() {
  local root_directory="$1" package
  mkdir -p "$root_directory"/{packages/partial,etc,run,tmp,usr/{bin,sbin,lib,lib64}}
  chmod 755 "$root_directory"
  chmod 1777 "$root_directory/tmp"
  ln -s usr/{bin,sbin,lib,lib64} "$root_directory"
  # With an empty status file, apt downloads every dependency.
  apt-get install -qq --download-only --no-install-recommends -o Debug::NoLocking=true -o Dir::State::status=/dev/null \
    -o Dir::Cache="$root_directory/packages" -o Dir::Cache::archives="$root_directory/packages" "${@:2}"
  for package in "$root_directory"/packages/*.deb; do
    dpkg-deb --fsys-tarfile "$package" | tar -x --keep-directory-symlink -C "$root_directory" \
      --exclude=./usr/share/{info,locale,man,perl} --exclude='./usr/share/doc/*.gz' \
      --exclude='./usr/'{'lib/python*','bin/python*','lib/*/perl*','lib/*/libicu*','lib/*/gconv'}
  done
  rm -r "$root_directory/packages"
}

# Usage: write_image ROOT_DIRECTORY TAG OUTPUT_FILE COMMAND...
write_image() {
  local directory
  directory="$(mktemp -d)"
  tar -C "$1" --owner=0 --group=0 --sort=name -cf "$directory/layer.tar" .
  jq -n --arg digest "sha256:$(sha256sum <"$directory/layer.tar" | cut -d' ' -f1)" --arg architecture "$(go env GOARCH)" \
    '{$architecture, os: "linux", config: {Cmd: $ARGS.positional, Env: ["PATH=/usr/sbin:/usr/bin"]},
      rootfs: {type: "layers", diff_ids: [$digest]}}' --args "${@:4}" >"$directory/config.json"
  jq -n --arg tag "$2" '[{Config: "config.json", RepoTags: [$tag], Layers: ["layer.tar"]}]' >"$directory/manifest.json"
  mkdir -p "$(dirname "$3")"
  tar -C "$directory" -cf "$3" manifest.json config.json layer.tar
  rm -r "$directory"
}
