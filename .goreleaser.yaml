# scripts/release runs GoReleaser with this file, and sets the variables that it uses.
# Nothing here may depend on the time, the user or the directory of a build.
version: 2
project_name: keelwright
dist: dist/goreleaser

snapshot:
  version_template: "{{ .Env.VERSION }}"

builds:
  - dir: cmd/keelwright
    goos: [linux, darwin]
    goarch: [amd64, arm64]
    env: [CGO_ENABLED=0, GOWORK=off]
    flags: [-trimpath, -buildvcs=false]
    mod_timestamp: "{{ .Env.SOURCE_DATE_EPOCH }}"
    ldflags:
      - -s -w
      - -X github.com/keelwright/keelwright/internal/buildinfo.version={{ .Version }}
      - -X github.com/keelwright/keelwright/internal/buildinfo.commit={{ .Env.COMMIT }}

archives:
  - id: archives
    formats: [tar.gz]
    name_template: "keelwright_{{ .Version }}_{{ .Os }}_{{ .Arch }}"
    wrap_in_directory: true
    builds_info: &program {owner: root, group: root, mode: 0755}
    files:
      - {src: LICENSE, info: &text {owner: root, group: root, mode: 0644, mtime: "{{ .Env.DATE }}"}}
      - {src: CHANGELOG.md, info: *text}
      - {src: deploy/keelwright.service, strip_parent: true, info: *text}

  # The image's only layer.
  - id: layers
    formats: [tar]
    name_template: "layer_{{ .Os }}_{{ .Arch }}"
    builds_info: *program
    files:
      - {src: LICENSE, info: *text}

checksum:
  disable: true # scripts/release writes one file that also covers the image
