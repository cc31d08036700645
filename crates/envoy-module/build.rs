//! Keeps the module loaded after Envoy drops its last filter, since the tee's thread runs its code.

fn main() {
    println!("cargo::rustc-link-arg-cdylib=-Wl,-z,nodelete");
}
