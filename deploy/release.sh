#!/usr/bin/env bash
# Builds the archives, the Debian packages and SHA256SUMS. Requires Go, Git, GNU tar and dpkg-deb.
set -euo pipefail
umask 022

if [[ $# -lt 1 || $# -gt 2 || ! $1 =~ ^v?[0-9]+\.[0-9]+\.[0-9]+(-[0-9A-Za-z.]+)?$ ]]; then
  echo "usage: $0 VERSION [OUTPUT_DIRECTORY], with a VERSION such as 1.2.3 or 1.2.3-rc.1" >&2
  exit 2
fi
version=${1#v}
repository=$(realpath "$(dirname "$0")/..")
output_directory=$(realpath -m "${2:-$repository/dist/$version}")
cd "$repository"
# Using the commit time for every file makes the output reproducible.
export SOURCE_DATE_EPOCH=${SOURCE_DATE_EPOCH:-$(git log -1 --format=%ct)}
staging_directory=$(mktemp -d)
trap 'rm -rf "$staging_directory"' EXIT
mkdir -p "$output_directory"
artifacts=()

build_package() {
  local binary=$1 architecture=$2 root=$staging_directory/debian-$2
  local package=ringtalk_${version}_$architecture.deb
  install -D "$binary" "$root/usr/bin/ringtalk"
  install -D -m 644 -t "$root/usr/share/ringtalk" deploy/alerts.yml
  install -D -t "$root/DEBIAN" deploy/debian/{postinst,prerm}
  mkdir -p "$root/lib/systemd/system"
  # Debian policy reserves /usr/local for the administrator.
  sed 's|/usr/local/bin/|/usr/bin/|' deploy/ringtalk.service >"$root/lib/systemd/system/ringtalk.service"
  # With a tilde, dpkg sorts 1.2.3~rc.1 before 1.2.3.
  cat >"$root/DEBIAN/control" <<CONTROL
Package: ringtalk
Version: ${version/-/\~}
Architecture: $architecture
Maintainer: ${MAINTAINER:-$(git log -1 --format='%an <%ae>')}
Installed-Size: $(du -sk --apparent-size "$root" | cut -f1)
Depends: passwd
Section: net
Priority: optional
Description: push-to-talk network with replicated floor control
 The Ringtalk server, its administration client and its systemd unit.
CONTROL
  dpkg-deb --root-owner-group -Zgzip --build "$root" "$output_directory/$package" >/dev/null
  artifacts+=("$package")
}

for system in linux darwin; do
  for architecture in amd64 arm64; do
    name=ringtalk_${version}_${system}_$architecture
    directory=$staging_directory/$name
    CGO_ENABLED=0 GOOS=$system GOARCH=$architecture \
      go build -trimpath -ldflags "-s -w -X main.releaseVersion=v$version" -o "$directory/ringtalk" ./cmd/ringtalk
    install -m 644 deploy/alerts.yml "$directory"
    if [[ $system == linux ]]; then
      install -m 644 deploy/ringtalk.service "$directory"
      build_package "$directory/ringtalk" "$architecture"
    fi
    tar -C "$staging_directory" --sort=name --owner=0 --group=0 --numeric-owner --mtime="@$SOURCE_DATE_EPOCH" \
      -czf "$output_directory/$name.tar.gz" "$name"
    artifacts+=("$name.tar.gz")
  done
done

cd "$output_directory"
sha256sum "${artifacts[@]}" | tee SHA256SUMS
