#!/bin/bash
# check-release.sh FOLDER | --from-git. `cargo xtask release --check` runs both.
#
# Installs each file of a release, or each part that a git URL gives, as docs/operating/installing.md
# says, outside the checkout. With each, a device fetches its ads and hands over an impression, and
# the edges must count it once.
set -euo pipefail
dist=$([ "$1" = --from-git ] || realpath "$1")
checkout=$(realpath "$(dirname "$0")/..")
work=$(mktemp -d)
# Cargo points this at its own folders, where another build of the library may lie.
unset LD_LIBRARY_PATH CARGO_TARGET_DIR "${!DRIFTWOOD_@}"
export DRIFTWOOD_WITNESS_DIR=$work/witnesses PATH=$work/bin:$PATH
cd "$work"

clean_up() {
    jobs -p | xargs -r kill 2>/dev/null || true
    wait
    rm -rf "$work"
}
trap clean_up EXIT

# expect TEXT COMMAND...: the command must succeed, and print exactly the text.
expect() {
    local printed
    printed=$("${@:2}")
    [ "$printed" = "$1" ] || { echo "\`${*:2}\` printed \"$printed\", not \"$1\"" >&2; exit 1; }
}

# Waits for the edges to start, and gives them one campaign.
fill() {
    for _ in {1..300}; do driftwood status >/dev/null 2>&1 && break; sleep 0.2; done
    driftwood status --wait 60
    driftwood write insert contracts id=1 active=true
    driftwood write insert campaigns id=1 contract=1 cap=100 payload=AAAA
    driftwood status --wait 60
    impressions=0
}

# counted NAME: the edges must have exactly one more impression.
counted() {
    driftwood status --wait 60 >/dev/null
    expect "campaign,count"$'\n'"1,$((++impressions))" driftwood export impressions --format csv
    echo "ok: $1"
}

return_by_command() {
    driftwood token phone --role phone --save phone.toml
    driftwood device phone init "$1" --profile phone.toml
    driftwood device phone add impressions 1
    driftwood device phone sync
    driftwood device phone list ads | grep '1 of 1 row'
}

# return_by_example NAME COMMAND...
return_by_example() {
    local token
    token=$(driftwood token "$1" --role phone)
    mkdir "$1.game"
    cp app.sql driftwood-cluster/ca.pem "$1.game"
    expect "Showed ad 1, which is safe." env -C "$1.game" timeout 120 "${@:2}" "$edge" "$token"
    counted "$1"
}

# install_python NAME WHAT-PIP-INSTALLS
install_python() {
    python3 -m venv "$1"
    "$1/bin/pip" install --quiet --disable-pip-version-check --no-cache-dir "$2"
}

# start_cluster NAME, with the command that has been installed.
start_cluster() {
    version=$(driftwood --version | cut -d' ' -f2-)
    echo "Checking $version"
    driftwood cluster up app.sql --edges 3 >cluster.log &
    cluster=$!
    fill >/dev/null
    edge=$(grep -om1 'https://[0-9.:]*' cluster.log)
    return_by_command app.sql >/dev/null
    counted "$1"
}

# A program outside the workspace, which therefore has neither its lock file nor its profiles.
install_rust() {
    cargo new --quiet --vcs none rust
    cp "$checkout/crates/driftwood/examples/show_one_ad.rs" rust/src/main.rs
    env -C rust cargo add --quiet driftwood --git "$1"
    env -C rust cargo build --quiet
}

cp "$checkout"/{examples/pinecrest/app.sql,sdk/python/example.py} .

if [ -z "$dist" ]; then
    echo "Building the command, the Rust crate and the Python SDK from the last commit. That takes some minutes."
    url=file://$checkout
    cargo install --quiet --locked --root "$work" --target-dir built --git "$url" driftwood-cli &
    install_rust "$url" &
    install_python pip-from-git "git+$url#subdirectory=sdk/python" &
    for build in $(jobs -p); do wait "$build"; done
    start_cluster command-from-git
    return_by_example rust-from-git "$work/rust/target/debug/rust"
    return_by_example pip-from-git "$work/pip-from-git/bin/python" "$work/example.py"
    exit
fi

(cd "$dist" && sha256sum --check --quiet SHA256SUMS)
install -D "$dist"/driftwood-*-linux-"$(uname -m)" bin/driftwood
start_cluster command

tar -xzf "$dist"/driftwood-c-*.tar.gz
link=(-Idriftwood-c -Ldriftwood-c -ldriftwood_sdk "-Wl,-rpath,$work/driftwood-c")
cc driftwood-c/example.c "${link[@]}" -o example
cc -include stdio.h -include driftwood.h -xc - "${link[@]}" -o version <<<'int main() { puts(driftwood_version()); }'
expect "$version" ./version
return_by_example c "$work/example"

tar -xzf "$dist"/org.driftwood.sdk-*.tgz
echo 'class Version { static void Main() => System.Console.Write(Driftwood.Device.Version); }' >Version.cs
mcs -out:package/Plugins/Example.exe package/Runtime/*.cs package/Samples~/Example.cs
mcs -out:package/Plugins/Version.exe package/Runtime/*.cs Version.cs
expect "$version" mono package/Plugins/Version.exe
return_by_example unity mono "$work/package/Plugins/Example.exe"

# A game with the SDK's own dependencies, and the jar by its path, so that ~/.m2 keeps no test build.
mkdir -p kotlin/src/main/kotlin
cp "$dist"/*.jar kotlin/driftwood.jar
cp "$checkout/sdk/kotlin/Example.kt" kotlin/src/main/kotlin
echo 'fun main() = print(driftwood.version())' >kotlin/src/main/kotlin/Version.kt
jar="<groupId>driftwood</groupId><artifactId>sdk</artifactId><version>0</version>"
jar+="<scope>system</scope><systemPath>$work/kotlin/driftwood.jar</systemPath>"
sed "s|<dependencies>|&<dependency>$jar</dependency>|" "$dist"/*.pom >kotlin/pom.xml
mvn --batch-mode --quiet --file kotlin kotlin:compile dependency:copy-dependencies
classes="$work/kotlin/target/classes:$work/kotlin/target/dependency/*"
expect "$version" java -cp "$classes" VersionKt
return_by_example kotlin java -cp "$classes" ExampleKt

install_python wheel "$dist"/driftwood-*-manylinux_*.whl
return_by_example wheel "$work/wheel/bin/python" "$work/example.py"
expect "$version" wheel/bin/python -c 'import driftwood; print(driftwood.version())'

mkdir npm
echo '{ "type": "module", "private": true }' >npm/package.json
env -C npm npm install --silent --no-audit --no-fund "$dist"/driftwood-npm-*.tgz
cp "$checkout/sdk/javascript/example.js" npm
return_by_example npm node "$work/npm/example.js"

# No container is started. The image is unpacked, and its command is run on loopback with the image's
# arguments and environment, whose paths are moved under the unpacked root.
check_image() {
    mkdir layout
    tar -xf "$dist"/driftwood-image-*.tar -C layout
    umoci unpack --rootless --image "layout:${version%% *}" image
    local root=$work/image/rootfs command
    process() { jq -r ".process.$1" "$work/image/config.json" | sed -E "s#(^|=)/#\1$root/#"; }
    cmp bin/driftwood "$root/usr/local/bin/driftwood"
    # The image has no dynamic loader.
    ldd bin/driftwood | grep -q 'statically linked'
    test -s "$root/etc/ssl/certs/ca-certificates.crt"
    cp app.sql "$root/etc/driftwood"
    mapfile -t command < <(process 'env[], .process.args[]' | sed "s/0.0.0.0:7400/${edge#https://}/")
    cd "$(process cwd)"
    env -i "${command[@]}" >"$work/image.log" 2>&1 &
    fill >/dev/null
    return_by_command "$root/etc/driftwood/app.sql" >/dev/null
    counted "image, unpacked"
}

# The image's edge takes the cluster's first port.
kill "$cluster"
wait "$cluster"
check_image
