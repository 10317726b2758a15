//! The allocator of the `quorumsync` binary. journal/memory.md compares the alternatives.

// SAFETY: jemalloc declares the one exported symbol as a weak `const char *` for programs to
// define. Its value here is a thin pointer to a static, NUL-terminated string.
#![expect(unsafe_code)]

#[global_allocator]
static ALLOCATOR: tikv_jemallocator::Jemalloc = tikv_jemallocator::Jemalloc;

/// Huge pages remove most page faults and TLB misses from catch-up. With one arena, a job on any
/// thread reuses the buffers that earlier jobs freed. The first touch of a page is expensive on a virtual
/// machine, so free memory of any size serves any request, and stays for longer than an index run takes.
#[unsafe(export_name = "_rjem_malloc_conf")]
static OPTIONS: &[u8; 91] =
    b"thp:always,narenas:1,oversize_threshold:0,lg_extent_max_active_fit:63,dirty_decay_ms:60000\0";
