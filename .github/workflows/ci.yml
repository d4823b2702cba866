# UNTRIED: scripts/test lints this with actionlint, but GitHub has never run it.
# Whatever it checks is in scripts/, so the same can be run on any machine.
name: CI

on:
  push:
    branches: [main]
  pull_request:

permissions:
  contents: read

concurrency:
  group: ${{ github.workflow }}-${{ github.ref }}
  cancel-in-progress: ${{ github.event_name == 'pull_request' }}

jobs:
  test:
    runs-on: ubuntu-24.04
    timeout-minutes: 240
    steps:
      - uses: actions/checkout@v5
        with:
          fetch-depth: 0 # the upgrade test builds an earlier commit
      - uses: actions/setup-go@v6
        with: &go
          go-version: "1.26"
          check-latest: true
          cache-dependency-path: "**/go.sum"
      - run: scripts/test

  release:
    runs-on: ubuntu-24.04
    timeout-minutes: 60
    steps:
      - uses: actions/checkout@v5
      - uses: actions/setup-go@v6
        with: *go
      - run: scripts/check-release
