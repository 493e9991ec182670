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
maintainer=${MAINTAINER:-$(git log -1 --format='%an <%ae>')}
staging_directory=$(mktemp -d)
trap 'rm -rf "$staging_directory"' EXIT
mkdir -p "$output_directory"
artifacts=()

# Prints the licenses of Go, of every module that is linked for $GOOS and $GOARCH, and of the page's libraries.
print_notices() {
  local module directory file files
  {
    echo "go $(go env GOROOT)"
    go list -deps -f '{{with .Module}}{{if not .Main}}{{.Path}} {{.Dir}}{{end}}{{end}}' ./cmd/ringtalk | LC_ALL=C sort -u
  } | while read -r module directory; do
    files=$(find "$directory/" -maxdepth 1 -type f -iregex '.*/\(licen[cs]e\|copying\|notice\)[^/]*' | LC_ALL=C sort)
    if [[ -z $files ]]; then
      echo "$module has no license file in $directory" >&2
      exit 1
    fi
    while read -r file; do
      printf '%s, %s\n\n%s\n\n\n' "$module" "${file##*/}" "$(cat "$file")"
    done <<<"$files"
  done
  cat web/dist/assets/licenses.txt
}

build_package() {
  local archive_directory=$1 architecture=$2 root=$staging_directory/debian-$2
  local documentation=$root/usr/share/doc/ringtalk unit
  # With a tilde, dpkg sorts 1.2.3~rc.1 before 1.2.3.
  local package_version=${version/-/\~}
  local package=ringtalk_${version}_$architecture.deb
  install -D "$archive_directory/ringtalk" "$root/usr/bin/ringtalk"
  install -D -m 644 -t "$root/usr/share/ringtalk" deploy/{alerts.yml,dashboard.json}
  install -D -t "$root/DEBIAN" deploy/debian/{postinst,prerm,postrm}
  install -D -m 644 -t "$root/usr/lib/sysctl.d" deploy/60-ringtalk.conf
  install -D -m 644 deploy/debian/lintian-overrides "$root/usr/share/lintian/overrides/ringtalk"
  install -D -m 644 -t "$documentation" deploy/debian/copyright CHANGELOG.md "$archive_directory/third-party-notices.txt"
  printf 'ringtalk (%s) stable; urgency=medium\n\n  * See CHANGELOG.md.gz.\n\n -- %s  %s\n' \
    "$package_version" "$maintainer" "$(date --utc --rfc-email --date "@$SOURCE_DATE_EPOCH")" >"$documentation/changelog"
  gzip -9n "$documentation"/{changelog,CHANGELOG.md,third-party-notices.txt}
  mkdir -p "$root/usr/lib/systemd/system"
  # Debian policy reserves /usr/local for the administrator.
  for unit in ringtalk{,-sip,-mumble,-radio}.service; do
    sed 's|/usr/local/bin/|/usr/bin/|' "deploy/$unit" >"$root/usr/lib/systemd/system/$unit"
  done
  (cd "$root" && find usr -type f | LC_ALL=C sort | xargs md5sum) >"$root/DEBIAN/md5sums"
  cat >"$root/DEBIAN/control" <<CONTROL
Package: ringtalk
Version: $package_version
Architecture: $architecture
Maintainer: $maintainer
Installed-Size: $(du -sk --apparent-size "$root" | cut -f1)
Depends: passwd
Suggests: alsa-utils
Section: net
Priority: optional
Description: push-to-talk network with replicated floor control
 The Ringtalk server, its SIP and Mumble gateways, a headless handset,
 its administration client and systemd units.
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
    install -m 644 deploy/{alerts.yml,dashboard.json} "$directory"
    CGO_ENABLED=0 GOOS=$system GOARCH=$architecture print_notices >"$directory/third-party-notices.txt"
    if [[ $system == linux ]]; then
      install -m 644 deploy/{ringtalk{,-sip,-mumble,-radio}.service,60-ringtalk.conf} "$directory"
      build_package "$directory" "$architecture"
    fi
    tar -C "$staging_directory" --sort=name --owner=0 --group=0 --numeric-owner --mtime="@$SOURCE_DATE_EPOCH" \
      -czf "$output_directory/$name.tar.gz" "$name"
    artifacts+=("$name.tar.gz")
  done
done

cd "$output_directory"
sha256sum "${artifacts[@]}" | tee SHA256SUMS
