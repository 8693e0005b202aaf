//! Today's `.proto` files against those of every release, in `frozen/`.

use std::{env, fs, path::Path};

use protox::prost_reflect::{DescriptorPool, FieldDescriptor};

const FILES: [&str; 3] = ["common.proto", "device.proto", "edge.proto"];

fn compile(folder: &Path) -> DescriptorPool {
    let mut compiler = protox::Compiler::new([folder]).unwrap();
    compiler.open_files(FILES).unwrap().descriptor_pool()
}

/// All that a field's number stands for. A new name may hide a new meaning, so it counts too.
fn meaning(field: &FieldDescriptor) -> String {
    let oneof = field.containing_oneof().map(|it| it.name().to_owned());
    format!("{:?} {:?} {} {oneof:?}", field.cardinality(), field.kind(), field.name())
}

/// The fields and enum values of `released` that `today` has lost or changed.
fn breaks(released: &DescriptorPool, today: &DescriptorPool) -> Vec<String> {
    let mut broken = Vec::new();
    for message in released.all_messages() {
        let now = today.get_message_by_name(message.full_name());
        for field in message.fields() {
            let now = now.as_ref().and_then(|it| it.get_field(field.number()));
            if now.as_ref().map(meaning) != Some(meaning(&field)) {
                broken.push(field.full_name().to_owned());
            }
        }
    }
    for values in released.all_enums() {
        let now = today.get_enum_by_name(values.full_name());
        for value in values.values() {
            let now = now.as_ref().and_then(|it| it.get_value(value.number()));
            if now.is_none_or(|it| it.name() != value.name()) {
                broken.push(value.full_name().to_owned());
            }
        }
    }
    broken
}

#[test]
fn every_released_field_and_value_keeps_its_number_and_type() {
    let today = compile(Path::new("proto"));
    if let Ok(release) = env::var("DRIFTWOOD_FREEZE") {
        fs::write(format!("frozen/{release}/descriptor"), today.encode_to_vec()).unwrap();
    }
    let paths = fs::read_dir("frozen").unwrap().map(|it| it.unwrap().path());
    for release in paths.filter(|path| path.is_dir()) {
        let released = DescriptorPool::decode(&*fs::read(release.join("descriptor")).unwrap());
        let broken = breaks(&released.unwrap(), &today);
        assert_eq!(broken, [""; 0], "this breaks {release:?}: see docs/reference/compatibility.md");
    }
}

#[test]
fn additions_pass_and_every_other_change_is_refused() {
    let after = |from: &str, to: &str| {
        let folder = tempfile::tempdir().unwrap();
        for file in FILES {
            let text = fs::read_to_string(Path::new("proto").join(file)).unwrap();
            fs::write(folder.path().join(file), text.replace(from, to)).unwrap();
        }
        breaks(&compile(Path::new("proto")), &compile(folder.path()))
    };
    let field = "bool takes_packs = 9;";
    assert_eq!(after(field, &format!("{field} bool more = 999;")), [""; 0]);
    let repeated = format!("repeated {field}");
    for changed in
        ["", "bool takes_packs = 999;", "bytes takes_packs = 9;", "bool x = 9;", &repeated]
    {
        assert_eq!(after(field, changed), ["driftwood.device.SyncRequest.takes_packs"]);
    }
    assert_eq!(after("VERDICT_HELD = 1", "VERDICT_HELD = 99"), ["driftwood.device.VERDICT_HELD"]);
}
