//! Typed method descriptors, shared by client and server.

use std::marker::PhantomData;

use crate::Role;

/// A method's name, its message types and the roles that may call it.
pub struct Method<Request, Response> {
    pub(crate) descriptor: Descriptor,
    types: PhantomData<fn(Request) -> Response>,
}

#[derive(Clone, Copy, Debug)]
pub(crate) struct Descriptor {
    pub name: &'static str,
    /// The FNV-1a hash of `name`, which is what a request frame carries.
    pub id: u32,
    pub is_idempotent: bool,
    role_mask: u8,
}

impl Descriptor {
    pub fn allows(&self, role: Role) -> bool {
        self.role_mask & (1 << role as u8) != 0
    }
}

impl<Request, Response> Method<Request, Response> {
    /// Declares a method that only `allowed_roles` may call. `name` is `SERVICE.METHOD` by
    /// convention and identifies the method on the wire.
    pub const fn new(name: &'static str, allowed_roles: &[Role]) -> Self {
        let (mut id, mut index) = (0x811c_9dc5_u32, 0);
        while index < name.len() {
            id = (id ^ name.as_bytes()[index] as u32).wrapping_mul(0x0100_0193);
            index += 1;
        }
        let (mut role_mask, mut index) = (0, 0);
        while index < allowed_roles.len() {
            role_mask |= 1 << allowed_roles[index] as u8;
            index += 1;
        }
        let descriptor = Descriptor { name, id, is_idempotent: false, role_mask };
        Self { descriptor, types: PhantomData }
    }

    /// Declares that executing a request twice is harmless, so that
    /// [`LeaderClient`](crate::LeaderClient) also retries after an unknown outcome.
    pub const fn idempotent(mut self) -> Self {
        self.descriptor.is_idempotent = true;
        self
    }

    /// The name given to [`Method::new`].
    pub const fn name(&self) -> &'static str {
        self.descriptor.name
    }
}

impl<Request, Response> Clone for Method<Request, Response> {
    fn clone(&self) -> Self {
        *self
    }
}

impl<Request, Response> Copy for Method<Request, Response> {}
