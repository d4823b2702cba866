# What scripts/test and scripts/job share.
step() { printf '\n== %s\n' "$*"; }
fail() { printf '%s: %s\n' "$0" "$*" >&2; exit 1; }
have() { command -v "$1" >/dev/null 2>&1; }
as_root() { if [ "$(id -u)" = 0 ]; then "$@"; else sudo -n "$@"; fi; }
# Without --no-remove, installing MariaDB would uninstall a MySQL that is in its way.
apt_install() {
	have apt-get && as_root apt-get update -qq &&
		as_root env DEBIAN_FRONTEND=noninteractive apt-get install -qqy --no-install-recommends --no-remove "$@" >/dev/null
}
# A server's package starts it, now and at every boot. The tests have no use for that copy.
switch_off() { as_root systemctl disable --now "$1" 2>/dev/null || true; }
