//! The worker's handle on a network namespace and on the holder process inside it.

use std::collections::BTreeMap;
use std::net::SocketAddr;
use std::os::fd::OwnedFd;
use std::path::PathBuf;
use std::sync::Arc;
use std::time::SystemTime;

use parking_lot::Mutex;
use shadowtee_interceptor::{CertificateAuthority, UndeclaredNames};
use tokio::net::{TcpListener, TcpSocket, TcpStream};
use tokio::process::Child;

use crate::SandboxSpec;
use crate::clock::VirtualClock;
use crate::error::{Result, SandboxError, SetupContext};
use crate::helpers::{Helper, HolderRequest};
use crate::idle::IdleMonitor;
use crate::network_plan::{LISTEN_BACKLOG, NetworkPlan};
use crate::refusals::{KernelRefusal, RefusalCounters};
use crate::spawner::{ControlSocket, spawn_helper};

pub(crate) struct Namespace {
    pub(crate) spec: SandboxSpec,
    pub(crate) plan: NetworkPlan,
    pub(crate) authority: CertificateAuthority,
    /// The user namespace, then the network namespace.
    pub(crate) descriptors: Vec<Arc<OwnedFd>>,
    pub(crate) undeclared_names: Arc<Mutex<UndeclaredNames>>,
    pub(crate) clock: Option<Arc<VirtualClock>>,
    pub(crate) idle_monitor: Arc<IdleMonitor>,
    holder: ControlSocket,
    /// Unconnected sockets that the holder created, for IPv4 and for IPv6.
    spare_sockets: [Mutex<Vec<OwnedFd>>; 2],
    reported_counters: tokio::sync::Mutex<RefusalCounters>,
    /// The totals that have been reported, by port.
    reported_traffic: tokio::sync::Mutex<BTreeMap<u16, u64>>,
}

impl Namespace {
    /// Also returns the holder and the interceptor's listening sockets.
    pub(crate) async fn create(mut spec: SandboxSpec) -> Result<(Self, Child, Vec<OwnedFd>)> {
        let plan = NetworkPlan::new(&spec)?;
        spec.helper_program = make_absolute(&spec.helper_program)?;
        let authority = spec.authority.take().map_or_else(CertificateAuthority::generate, Ok);
        let authority = authority.describe("generate the sandbox's CA")?;
        if spec.has_virtual_timers && spec.clock_start.is_none() {
            return Err(SandboxError::InvalidSpec("has_virtual_timers needs clock_start".into()));
        }
        let idle_monitor =
            IdleMonitor::new(spec.has_virtual_timers).describe("prepare the idle check")?;
        let clock = spec.clock_start.map(VirtualClock::create).transpose()?.map(Arc::new);
        let counted_ports: Vec<_> =
            spec.egress.services.values().map(|service| service.port).collect();
        let (holder_process, holder) = spawn_helper(&spec.helper_program, Helper::Holder).await?;
        let ((), mut descriptors) =
            holder.call((plan.routes.clone(), counted_ports), Vec::new()).await?;
        let listeners = descriptors.split_off(2);
        let namespace = Self {
            spec,
            plan,
            authority,
            descriptors: descriptors.into_iter().map(Arc::new).collect(),
            undeclared_names: Arc::default(),
            clock,
            idle_monitor: Arc::new(idle_monitor),
            holder,
            spare_sockets: Default::default(),
            reported_counters: Default::default(),
            reported_traffic: Default::default(),
        };
        Ok((namespace, holder_process, listeners))
    }

    pub(crate) fn read_clock(&self) -> SystemTime {
        self.clock.as_deref().map_or_else(SystemTime::now, VirtualClock::read_time)
    }

    async fn create_socket(&self, address: SocketAddr) -> Result<TcpSocket> {
        let is_ipv6 = address.is_ipv6();
        let spare_sockets = &self.spare_sockets[usize::from(is_ipv6)];
        let socket = loop {
            if let Some(socket) = spare_sockets.lock().pop() {
                break socket;
            }
            let request = HolderRequest::CreateSockets { is_ipv6 };
            let ((), sockets) = self.holder.call(request, Vec::new()).await?;
            spare_sockets.lock().extend(sockets);
        };
        Ok(TcpSocket::from_std_stream(socket.into()))
    }

    pub(crate) async fn connect(&self, address: SocketAddr) -> Result<TcpStream> {
        let result = self.create_socket(address).await?.connect(address).await;
        let stream = result.map_err(|source| SandboxError::Connect { address, source })?;
        self.idle_monitor.watch_connection(&stream).describe("watch a connection")?;
        Ok(stream)
    }

    pub(crate) async fn listen(&self, address: SocketAddr) -> Result<TcpListener> {
        let socket = self.create_socket(address).await?;
        (socket.set_reuseaddr(true))
            .and_then(|()| socket.bind(address))
            .and_then(|()| socket.listen(LISTEN_BACKLOG.into()))
            .describe(format_args!("listen on {address} in the sandbox"))
    }

    pub(crate) async fn take_kernel_refusals(&self) -> Result<Vec<KernelRefusal>> {
        let mut reported_counters = self.reported_counters.lock().await;
        let (counters, _): (RefusalCounters, _) =
            self.holder.call(HolderRequest::ReadCounters, Vec::new()).await?;
        let names = self.undeclared_names.lock();
        let get_endpoint = |address| self.plan.destinations.get_endpoint(address, &names);
        let refusals = counters.subtract(&reported_counters, get_endpoint);
        *reported_counters = counters;
        Ok(refusals)
    }

    pub(crate) async fn take_service_traffic(&self) -> Result<Vec<(String, u64)>> {
        if self.spec.egress.services.is_empty() {
            return Ok(Vec::new());
        }
        let mut reported_totals = self.reported_traffic.lock().await;
        let (totals, _): (BTreeMap<u16, u64>, _) =
            self.holder.call(HolderRequest::ReadTraffic, Vec::new()).await?;
        let mut traffic = Vec::new();
        for (name, service) in &self.spec.egress.services {
            let total = totals.get(&service.port).copied().unwrap_or(0);
            let reported_total = reported_totals.entry(service.port).or_default();
            if total > *reported_total {
                traffic.push((name.clone(), total - std::mem::replace(reported_total, total)));
            }
        }
        Ok(traffic)
    }
}

pub(crate) fn make_absolute(path: &std::path::Path) -> Result<PathBuf> {
    std::path::absolute(path).describe(format_args!("resolve the path {path:?}"))
}
