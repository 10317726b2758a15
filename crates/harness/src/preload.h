/* Shared by the libraries that the harness preloads into nodes. */
#include <dlfcn.h>

/* The next definition, usually the C library's, of a function that the including file overrides. */
#define REAL(name)                                         \
    ({                                                     \
        static void *_Atomic address;                      \
        if (!address) address = dlsym(RTLD_NEXT, #name);   \
        (__typeof__(&name))address;                        \
    })

/* off_t has 64 bits on the supported targets, so the large-file variants are the same code. */
#define DEFINE_ALIAS(name, target) __typeof__(name) name __attribute__((alias(#target)))
