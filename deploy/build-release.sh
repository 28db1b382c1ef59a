#!/usr/bin/env bash
# Builds one archive per platform, with the binary, shell completion and the files of release-files.txt.
# Usage: deploy/build-release.sh OUTPUT_DIRECTORY [VERSION]
set -euo pipefail

mkdir -p "${1:?usage: $0 OUTPUT_DIRECTORY [VERSION]}"
output_directory=$(cd "$1" && pwd)
cd "$(dirname "$0")/.."
version=${2:-$(git describe --tags --match 'v*' --always --dirty)}
platforms=${PLATFORMS:-linux/amd64 linux/arm64 darwin/amd64 darwin/arm64}
staging_directory=$(mktemp -d)
trap 'rm -rf "$staging_directory"' EXIT

build_binary() {
  CGO_ENABLED=0 go build -trimpath -ldflags "-X main.releaseVersion=$version" -o "$1" ./cmd/hivelane
}

build_binary "$staging_directory/hivelane"
mkdir "$staging_directory/completions"
"$staging_directory/hivelane" completion bash >"$staging_directory/completions/hivelane.bash"
"$staging_directory/hivelane" completion zsh >"$staging_directory/completions/_hivelane"
"$staging_directory/hivelane" completion fish >"$staging_directory/completions/hivelane.fish"

archives=()
for platform in $platforms; do
  name="hivelane-$version-${platform/\//-}"
  GOOS=${platform%/*} GOARCH=${platform#*/} build_binary "$staging_directory/$name/hivelane"
  tar -cf - -T deploy/release-files.txt | tar -C "$staging_directory/$name" -xf -
  cp -R "$staging_directory/completions" "$staging_directory/$name"
  tar -C "$staging_directory" -czf "$output_directory/$name.tar.gz" "$name"
  archives+=("$name.tar.gz")
done
cd "$output_directory"
shasum -a 256 "${archives[@]}" | tee "hivelane-$version-checksums.txt"
